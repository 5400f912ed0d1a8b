"""After the disk has dropped one acknowledged write of an inode, a read is current or gives EIO.

A node appends to a file, calls fsync and unmounts. A proxy drops the first write of the inode to
its home, so a read-back would show the old version. --control drops nothing.
"""

import errno
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from lossy_disk import LossyDisk

INODE_TYPE, OLD_DATA, NEW_DATA = 8, b"a" * 4096, b"b" * 4096


def is_extended_inode(sector: bytes) -> bool:
    return sector[4] == INODE_TYPE and int.from_bytes(sector[60:68], "little") == 8192


def main() -> int:
    with Cluster(1, "128M") as cluster:
        write_file(cluster.get_path(0, "ledger"), OLD_DATA)
        cluster.control_node(0, "stop")
        disk = LossyDisk(cluster, is_extended_inode)
        with disk.mount() as mountpoint:
            write_file(f"{mountpoint}/ledger", NEW_DATA, "ab")
        if disk.drop_count != int("--control" not in sys.argv):
            return 2
        cluster.control_node(0, "start")
        try:
            actual = len(read_file(cluster.get_path(0, "ledger")))
        except OSError as error:
            actual = errno.errorcode[error.errno]
        scrub = run_rollfs("scrub", "start", cluster.get_path(0), "--wait", check=False)
    print(f"exit status of scrub={scrub.returncode}, of fsck={cluster.fsck_result.returncode}")
    print(f"bytes read after the fsync: expected=8192 or EIO actual={actual}")
    return int(actual not in (8192, "EIO"))


if __name__ == "__main__":
    exit_with_verdict(main)
