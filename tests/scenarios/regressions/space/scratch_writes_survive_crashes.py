"""Busy scratch files keep every acknowledged change through crashes and upgrades of the daemon.

A change that fails with EIO must have happened wholly or not at all.
"""

import errno
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import BINARY, KIB, MIB, ControlledCluster, exit_with_verdict, run_rollfs

MAX_FILE_SIZES = (64 * KIB, MIB, 4 * MIB, 20 * MIB)


def change_file(descriptor: int, model: bytearray, generator: random.Random, max_size: int) -> None:
    offset = generator.randrange(max_size)
    data = generator.randbytes(generator.choice((10, 5000, 200 * KIB)))
    is_truncation = generator.randrange(500) == 0
    try:
        if is_truncation:
            os.ftruncate(descriptor, offset)
        else:
            assert os.pwrite(descriptor, data, offset) == len(data)
    except OSError as error:
        assert error.errno == errno.EIO, error
        if (
            os.fstat(descriptor).st_size != offset
            if is_truncation
            else os.pread(descriptor, len(data), offset) != data
        ):
            return
    model.extend(bytes(max(offset - len(model), 0)))
    if is_truncation:
        del model[offset:]
    else:
        model[offset : offset + len(data)] = data


def keeps_changes(directory: str, max_size: int, stop_event: threading.Event) -> bool:
    generator, model = random.Random(max_size), bytearray()
    with open(os.open(directory, os.O_TMPFILE | os.O_RDWR), "rb", buffering=0) as file:
        while not stop_event.wait(0.02):
            for _ in range(50):
                change_file(file.fileno(), model, generator, max_size)
            if os.pread(file.fileno(), len(model) + 1, 0) != model:
                return False
    return True


def main() -> int:
    stop_event = threading.Event()
    with ControlledCluster(2) as cluster, ThreadPoolExecutor(len(MAX_FILE_SIZES)) as executor:
        directory = cluster.get_path(1)
        jobs = [
            executor.submit(keeps_changes, directory, size, stop_event) for size in MAX_FILE_SIZES
        ]
        try:
            for _ in range(3):
                time.sleep(1)
                cluster.control_node(1, "crash")
                os.listdir(directory)  # Waits for the rejoin.
                time.sleep(1)
                cluster.controller.apply(
                    run_rollfs, ("upgrade", "node", directory, "--binary", BINARY)
                )
        finally:
            stop_event.set()
    results = [job.exception() or job.result() for job in jobs]
    print(f"files that match their model: expected only True, actual {results}")
    return int(results != [True] * len(jobs))


if __name__ == "__main__":
    exit_with_verdict(main)
