"""An io_uring RWF_APPEND does not take the flags of the entry that has replaced its own.

After each submission, the entry is prepared for a write of the same buffer at the file position,
which is never submitted. Another node appends too. --control keeps the entry.
"""

import ctypes
import os
import struct
import sys
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file
from io_uring import ENTRY_COUNT, IORING_OP_WRITE, Ring
from regressions.sizes.queued_ring_append_eintr import SIZE, append_records

IOSQE_ASYNC, CURRENT_POSITION, FLAGS_OFFSET = 16, 2**64 - 1, 28


def main() -> int:
    buffer = ctypes.create_string_buffer(b"a" * SIZE)
    with Cluster(2) as cluster, ProcessPoolExecutor(1) as executor:
        deadline, ring = get_time() + 2, Ring()
        with open(cluster.get_path(0, "log"), "wb", buffering=0) as log:
            appender = executor.submit(append_records, cluster.get_path(1, "log"), deadline)
            while get_time() < deadline:
                log.seek(0, os.SEEK_END)
                fields = (log.fileno(), CURRENT_POSITION, ctypes.addressof(buffer), SIZE)
                ring.submit_entry(IORING_OP_WRITE, IOSQE_ASYNC, *fields, os.RWF_APPEND)
                for index in range(0 if "--control" in sys.argv else ENTRY_COUNT):
                    struct.pack_into("I", ring.entries, 64 * index + FLAGS_OFFSET, 0)
                ring.wait_for_result()
        expected = appender.result()
        actual = read_file(cluster.get_path(1, "log")).count(b"r") // SIZE
    print(f"records of the other node: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
