"""On a full volume, writers that keep getting ENOSPC do not stall unlink for over 30 s.

The writers use other files and directories than the remover. --control stops each writer at its
first ENOSPC.
"""

import errno
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from fault_cluster import KIB, Cluster, exit_with_verdict, get_time

IS_CONTROL = "--control" in sys.argv
NODE_COUNT, WRITERS_PER_NODE = 8, 64
RETRY_INTERVAL, STALL_LIMIT = 0.5, 30


def append_until_full(descriptor: int, size: int) -> None:
    try:
        while True:
            os.write(descriptor, bytes(size))
    except OSError as error:
        assert error.errno == errno.ENOSPC, error


def retry_appends(descriptor: int, stop_event: threading.Event) -> None:
    append_until_full(descriptor, 64 * KIB)
    while not IS_CONTROL and not stop_event.wait(RETRY_INTERVAL):
        append_until_full(descriptor, 64 * KIB)


def measure_unlink(path: str) -> float:
    start_time = get_time()
    os.unlink(path)
    return round(get_time() - start_time, 1)


def run_test() -> int:
    nodes = range(NODE_COUNT)
    with Cluster(NODE_COUNT, "64M") as cluster:
        os.mkdir(cluster.get_path(0, "markers"))
        descriptors = []
        for node in nodes:
            os.mknod(cluster.get_path(0, f"markers/{node}"))
            os.mkdir(cluster.get_path(node, f"output{node}"))
            for index in range(WRITERS_PER_NODE):
                path = cluster.get_path(node, f"output{node}/{index}")
                descriptors.append(os.open(path, os.O_CREAT | os.O_WRONLY))
        append_until_full(descriptors[0], 64 * KIB)
        append_until_full(descriptors[0], 4 * KIB)
        stop_event = threading.Event()
        with ThreadPoolExecutor(len(descriptors) + NODE_COUNT) as pool:
            writers = [pool.submit(retry_appends, file, stop_event) for file in descriptors]
            time.sleep(3)
            paths = [cluster.get_path(node, f"markers/{node}") for node in nodes]
            removals = [pool.submit(measure_unlink, path) for path in paths]
            wait(removals, timeout=STALL_LIMIT + 5)
            stop_event.set()
        for writer, descriptor in zip(writers, descriptors, strict=True):
            writer.result()
            os.close(descriptor)
    durations = sorted(removal.result() for removal in removals)
    print(f"seconds per unlink: expected at most {STALL_LIMIT}, actual {durations}")
    return int(durations[-1] > STALL_LIMIT)


if __name__ == "__main__":
    exit_with_verdict(run_test)
