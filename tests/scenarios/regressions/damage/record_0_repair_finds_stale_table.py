"""`fsck --repair` restores the snapshots after damage to record 0, despite preallocated space.

A file is preallocated over blocks that held earlier versions of the snapshot table. It is removed
after a snapshot, which retains its unwritten blocks. One bit of record 0 is then flipped.
--control writes the file instead of preallocating it.
"""

import contextlib
import os
import sys

from disk_image import Layout, flip_bit, get_disk_url
from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

FILE_SIZE = 16 * MIB


def main() -> int:
    with Cluster(1, "128M") as cluster:
        root = cluster.get_path(0)
        write_file(f"{root}/ledger", b"monday")
        for name in ("saturday", "sunday", "monday"):
            run_rollfs("snapshot", "create", root, name)
        cluster.control_node(0, "stop")  # Returns the freed blocks to the bitmap.
        cluster.control_node(0, "start")
        if "--control" in sys.argv:
            write_file(f"{root}/download", bytes(FILE_SIZE))
        else:
            with open(f"{root}/download", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, FILE_SIZE)
        run_rollfs("snapshot", "create", root, "tuesday")
        for name in ("download", "ledger"):
            os.unlink(f"{root}/{name}")
        cluster.control_node(0, "stop")
        flip_bit(cluster, Layout(cluster).get_record_offset(0) + 100)
        print(run_rollfs("fsck", get_disk_url(cluster), "--repair", check=False).stdout, end="")
        cluster.control_node(0, "start")
        actual = None
        with contextlib.suppress(OSError):
            actual = read_file(f"{root}/.snapshots/monday/ledger")
    print(f"the file in the snapshot: expected=b'monday' {actual=}")
    return int(actual != b"monday")


if __name__ == "__main__":
    exit_with_verdict(main)
