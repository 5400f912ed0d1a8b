"""Stores to the holes of mapped files succeed on fragmented free space, and fail no other write.

Two files grow in alternating appends of 4 KiB, and one is removed, which leaves free single blocks.
One process then stores to 200 MiB of holes in 50 files, while another one appends to a file.
"""

import mmap
import multiprocessing
import os
import time

from fault_cluster import KIB, MIB, exit_with_verdict, get_time, write_file
from fragmentation import start_fragmented_cluster

APPEND_COUNT, FILE_COUNT, FILE_SIZE = 60_000, 50, 4 * MIB
TIMEOUT_S = 120


def store_to_holes(directory: str) -> None:
    mappings = []
    for index in range(FILE_COUNT):
        with open(f"{directory}/mapped{index}", "w+b") as file:
            file.truncate(FILE_SIZE)
            mappings.append(mmap.mmap(file.fileno(), FILE_SIZE))
    for mapping in mappings:
        for offset in range(0, FILE_SIZE, 64 * KIB):
            mapping[offset] = 1
    for mapping in mappings:
        mapping.flush()


def run_test() -> int:
    with start_fragmented_cluster(APPEND_COUNT) as cluster:
        os.unlink(cluster.get_path(0, "removed"))
        time.sleep(10)
        process = multiprocessing.Process(target=store_to_holes, args=(cluster.get_path(0),))
        process.start()
        errors, deadline = [], get_time() + TIMEOUT_S
        while process.is_alive() and get_time() < deadline:
            try:
                write_file(cluster.get_path(0, "log"), b"line\n", "ab")
            except OSError as error:
                errors.append(error.strerror)
            time.sleep(0.05)
        process.kill()
        process.join()
    print(f"expected exit code 0 and no failed append, actual {process.exitcode} and {errors}")
    return int(process.exitcode != 0 or bool(errors))


if __name__ == "__main__":
    exit_with_verdict(run_test)
