"""An io_uring write to an O_APPEND descriptor succeeds during a live upgrade from release 1.3.1.

Jobs on both nodes append to each file, those on node 0 with io_uring. Node 0 alternates between
release 1.3.1 and the binary under test. --control uses only the binary under test.
"""

import collections
import ctypes
import multiprocessing
import os
import sys
import time
from multiprocessing.synchronize import Event

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs, write_file
from io_uring import IORING_OP_WRITE, Ring
from releases import PREVIOUS_BINARY

RECORD_SIZE, FILE_COUNT, UPGRADE_COUNT = 64, 3, 30
OLD_BINARY = BINARY if "--control" in sys.argv else PREVIOUS_BINARY


def append_records(path: str, uses_ring: bool, stop: Event, results: multiprocessing.Queue) -> None:
    descriptor, ring = os.open(path, os.O_WRONLY | os.O_APPEND), Ring()
    record = ctypes.create_string_buffer(RECORD_SIZE)
    counts: collections.Counter[int] = collections.Counter()
    while not stop.is_set():
        if uses_ring:
            fields = (descriptor, 0, ctypes.addressof(record), RECORD_SIZE, 0)
            ring.submit_entry(IORING_OP_WRITE, 0, *fields)
            counts[ring.wait_for_result()] += 1
        else:
            os.write(descriptor, record)
        time.sleep(0.005)
    results.put(counts)


def main() -> int:
    with Cluster(2, arguments=["-o", "max_protocol=1.3"]) as cluster:
        stop, results = multiprocessing.Event(), multiprocessing.Queue()
        jobs = []
        for name in map(str, range(FILE_COUNT)):
            write_file(cluster.get_path(0, name), bytes(RECORD_SIZE))
            for node in (0, 1):
                arguments = (cluster.get_path(node, name), node == 0, stop, results)
                jobs.append(multiprocessing.Process(target=append_records, args=arguments))
        for job in jobs:
            job.start()
        try:
            for binary in (OLD_BINARY, BINARY) * UPGRADE_COUNT:
                time.sleep(0.3)
                run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", binary)
        finally:
            stop.set()
        actual = sum((results.get(timeout=60) for _ in jobs), collections.Counter())
        for job in jobs:
            job.join()
    print(f"results of the io_uring appends: expected only {RECORD_SIZE} actual={dict(actual)}")
    return int(set(actual) != {RECORD_SIZE})


if __name__ == "__main__":
    exit_with_verdict(main)
