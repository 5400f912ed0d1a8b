"""An io_uring write with RWF_NOAPPEND goes to its offset, also beside another node's appends."""

import ctypes
import os
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file
from io_uring import IORING_OP_WRITE, Ring
from regressions.sizes.queued_ring_append_eintr import SIZE, append_records
from regressions.sizes.uninspectable_noappend_appends import RWF_NOAPPEND


def main() -> int:
    ring, offsets = Ring(), []
    record = ctypes.create_string_buffer(b"n" * SIZE)
    with Cluster(2) as cluster, ProcessPoolExecutor(1) as executor:
        appender = executor.submit(append_records, cluster.get_path(1, "log"), get_time() + 4)
        with open(cluster.get_path(0, "log"), "ab", buffering=0) as log:
            while not appender.done():
                offset = log.seek(0, os.SEEK_END)
                fields = (log.fileno(), offset, ctypes.addressof(record), SIZE, RWF_NOAPPEND)
                ring.submit_entry(IORING_OP_WRITE, 0, *fields)
                if ring.wait_for_result() == SIZE:
                    offsets.append(offset)
        appender.result()
        data = read_file(cluster.get_path(1, "log"))
    moved_count = sum(not data.startswith(record.value, offset) for offset in offsets)
    print(f"of {len(offsets)} records, not at their offsets: expected=0 actual={moved_count}")
    return int(moved_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
