"""A store to a shared mapping survives a crash of its node after syncfs has succeeded.

--control calls fsync instead.
"""

import contextlib
import mmap
import os
import signal
import sys

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file
from shared_mapping import libc, map_file, unmap_file


def main() -> int:
    with ControlledCluster(2, arguments=("--disk-latency", "20ms")) as cluster:
        process_group = os.getpgid(cluster.wait_until_healthy()[1]["pid"])
        write_file(cluster.get_path(1, "table"), b"old")
        descriptor = os.open(cluster.get_path(1, "table"), os.O_RDWR)
        mapping = map_file(descriptor, mmap.PAGESIZE)
        mapping[:3] = b"new"
        result = (libc.fsync if "--control" in sys.argv else libc.syncfs)(descriptor)
        os.killpg(process_group, signal.SIGKILL)
        unmap_file(mapping)
        with contextlib.suppress(OSError):
            os.close(descriptor)
        actual = read_file(cluster.get_path(0, "table"))
    print(f"content after a sync with {result=}: expected=b'new' {actual=}")
    return int(result == 0 and actual != b"new")


if __name__ == "__main__":
    exit_with_verdict(main)
