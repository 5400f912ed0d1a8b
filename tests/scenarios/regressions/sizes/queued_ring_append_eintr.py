"""Each queued io_uring write with RWF_APPEND appends once, or gives EINTR and writes nothing.

The iovec is reused after the submission. Another node appends too. --control gives each write its
own iovec.
"""

import ctypes
import errno
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file, write_file
from io_uring import IORING_OP_WRITEV, Ring

SIZE, QUEUE_DEPTH = 100, 4


def append_records(path: str, deadline: float) -> int:
    record_count = 0
    while get_time() < deadline:
        write_file(path, b"r" * SIZE, "ab")
        record_count += 1
    return record_count


def main() -> int:
    results: Counter[int] = Counter()
    buffers = [ctypes.create_string_buffer(b"%d" % index * SIZE) for index in range(QUEUE_DEPTH)]
    vectors = [(ctypes.c_uint64 * 2)() for _ in buffers]
    with Cluster(2) as cluster, ProcessPoolExecutor(1) as executor:
        deadline, ring = get_time() + 4, Ring()
        with open(cluster.get_path(0, "log"), "wb") as log:
            appender = executor.submit(append_records, cluster.get_path(1, "log"), deadline)
            while get_time() < deadline:
                for index, buffer in enumerate(buffers):
                    vector = vectors[index if "--control" in sys.argv else 0]
                    vector[:] = ctypes.addressof(buffer), SIZE
                    fields = (log.fileno(), 0, ctypes.addressof(vector), 1, os.RWF_APPEND)
                    ring.submit_entry(IORING_OP_WRITEV, 0, *fields)
                results.update(ring.wait_for_result() for _ in buffers)
        expected = (appender.result() * SIZE, results[SIZE] * SIZE)
        data = read_file(cluster.get_path(1, "log"))
    actual = (data.count(b"r"), len(data) - data.count(b"r"))
    print(f"results: expected {SIZE} or {-errno.EINTR}, actual {dict(results)}")
    print(f"bytes of the two writers: {expected=} {actual=}")
    return int(set(results) - {-errno.EINTR} != {SIZE} or actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
