"""An uncontended record lock succeeds beside a node of 1.1.1 that maps nothing.

A reader on the old node holds a shared lock on record 0. A writer on the new node has read the file
through a read-only mapping, and locks record 1 for pwrite. --control runs one release on all nodes.
"""

import fcntl
import mmap
import os
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, write_file


def main() -> int:
    old_binary = BINARY if "--control" in sys.argv else os.environ["ROLLFS_1_1_1_BINARY"]
    with Cluster(2, arguments=["--binary", old_binary]) as cluster:
        cluster.control_node(1, "stop")
        cluster.control_node(1, "start", "--binary", BINARY)
        write_file(cluster.get_path(0, "records"), bytes(8192))
        with (
            open(cluster.get_path(0, "records"), "rb") as reader,
            open(cluster.get_path(1, "records"), "r+b") as writer,
        ):
            fcntl.lockf(reader, fcntl.LOCK_SH, 4096, 0)
            with mmap.mmap(writer.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
                assert mapping[4096] == 0
            try:
                fcntl.lockf(writer, fcntl.LOCK_EX, 4096, 4096)
            except OSError as error:
                print(f"F_SETLKW: expected=success actual={error.strerror}")
                return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
