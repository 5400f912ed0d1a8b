"""Queued io_uring writes with RWF_APPEND succeed if their iovec is reused after the submission.

Another node appends too. --control gives each write its own iovec.
"""

import ctypes
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, get_time, write_file
from io_uring import IORING_OP_WRITEV, Ring

SIZE, QUEUE_DEPTH = 100, 4


def append_records(path: str, deadline: float) -> None:
    while get_time() < deadline:
        write_file(path, b"r" * SIZE, "ab")


def main() -> int:
    results: Counter[int] = Counter()
    buffers = [ctypes.create_string_buffer(b"%d" % index * SIZE) for index in range(QUEUE_DEPTH)]
    vectors = [(ctypes.c_uint64 * 2)() for _ in buffers]
    with Cluster(2) as cluster, ProcessPoolExecutor(1) as executor:
        deadline, ring = get_time() + 4, Ring()
        executor.submit(append_records, cluster.get_path(1, "log"), deadline)
        with open(cluster.get_path(0, "log"), "wb") as log:
            while get_time() < deadline:
                for index, buffer in enumerate(buffers):
                    vector = vectors[index if "--control" in sys.argv else 0]
                    vector[:] = ctypes.addressof(buffer), SIZE
                    fields = (log.fileno(), 0, ctypes.addressof(vector), 1, os.RWF_APPEND)
                    ring.submit_entry(IORING_OP_WRITEV, 0, *fields)
                results.update(ring.wait_for_result() for _ in buffers)
    print(f"results: expected only {SIZE}, actual {dict(results)}")
    return int(set(results) != {SIZE})


if __name__ == "__main__":
    exit_with_verdict(main)
