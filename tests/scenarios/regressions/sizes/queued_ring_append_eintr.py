"""Each queued io_uring write with RWF_APPEND appends once, or gives EINTR and writes nothing.

The iovec is reused after the submission. Another node appends too. --control gives each write its
own iovec. Each refused write is repeated alone with its own iovec, until it succeeds.
"""

import ctypes
import errno
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file, write_file
from io_uring import IORING_OP_WRITEV, Ring

SIZE, QUEUE_DEPTH, MAX_REPETITION_COUNT = 100, 4, 100


def append_records(path: str, deadline: float) -> int:
    record_count = 0
    while get_time() < deadline:
        write_file(path, b"r" * SIZE, "ab")
        record_count += 1
    return record_count


def main(accepts_eintr: bool = True) -> int:
    results: Counter[int] = Counter()
    buffers = [ctypes.create_string_buffer(b"%d" % index * SIZE) for index in range(QUEUE_DEPTH)]
    vectors = [(ctypes.c_uint64 * 2)() for _ in buffers]
    repetitions: Counter[int] = Counter()

    def submit_append(descriptor: int, index: int, vector: ctypes.Array) -> None:
        vector[:] = ctypes.addressof(buffers[index]), SIZE
        fields = (descriptor, 0, ctypes.addressof(vector), 1, os.RWF_APPEND)
        ring.submit_entry(IORING_OP_WRITEV, 0, *fields)

    def repeat_append(descriptor: int) -> int:
        for _ in range(MAX_REPETITION_COUNT):
            submit_append(descriptor, 0, vectors[0])
            if (result := ring.wait_for_result()) != -errno.EINTR:
                break
        return result

    with Cluster(2) as cluster, ProcessPoolExecutor(1) as executor:
        deadline, ring = get_time() + 4, Ring()
        with open(cluster.get_path(0, "log"), "wb") as log:
            appender = executor.submit(append_records, cluster.get_path(1, "log"), deadline)
            while get_time() < deadline:
                for index in range(QUEUE_DEPTH):
                    vector = vectors[index if "--control" in sys.argv else 0]
                    submit_append(log.fileno(), index, vector)
                batch = [ring.wait_for_result() for _ in buffers]
                results.update(batch)
                repetitions.update(
                    repeat_append(log.fileno()) for _ in range(batch.count(-errno.EINTR))
                )
        expected = (appender.result() * SIZE, (results + repetitions)[SIZE] * SIZE)
        data = read_file(cluster.get_path(1, "log"))
    actual = (data.count(b"r"), len(data) - data.count(b"r"))
    print(f"results: expected {SIZE} or {-errno.EINTR}, actual {dict(results)}")
    print(f"bytes of the two writers: {expected=} {actual=}")
    print(f"results of the repetitions: expected {SIZE}, actual {dict(repetitions)}")
    accepted_errors = {-errno.EINTR} if accepts_eintr else set()
    return int((set(results) - accepted_errors) | set(repetitions) != {SIZE} or actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
