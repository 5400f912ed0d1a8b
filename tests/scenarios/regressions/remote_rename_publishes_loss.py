"""No other node can rename, and so publish, a file whose acknowledged writes were lost.

Node 1 loses its disk path while a job writes a frame in a writeback directory, is evicted, and
rejoins. Either the rename on node 0 must fail, or the frame must be complete. --control renames on
node 1.
"""

import contextlib
import errno
import os
import sys

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, read_file
from node_log import wait_for_log_line

CHUNK = b"p" * 16 * KIB


def main() -> int:
    with ControlledCluster(2) as cluster:
        os.mkdir(cluster.get_path(1, "renders"))
        os.setxattr(cluster.get_path(1, "renders"), "user.rollfs.writeback", b"1")
        descriptor = os.open(cluster.get_path(1, "renders/frame.tmp"), os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, CHUNK)
        os.fsync(descriptor)
        cluster.control_node(1, "disconnect-disk")
        expected = len(CHUNK)
        with contextlib.suppress(OSError):
            expected += os.write(descriptor, CHUNK)
        wait_for_log_line(cluster, 0, b"is recovered")
        cluster.control_node(1, "reconnect-disk")
        wait_for_log_line(cluster, 1, b"has rejoined")
        with contextlib.suppress(OSError):  # The exit of a process ignores this error too.
            os.close(descriptor)
        directory = cluster.get_path(1 if "--control" in sys.argv else 0, "renders")
        try:
            os.rename(f"{directory}/frame.tmp", f"{directory}/frame")
        except OSError as error:
            print(f"rename: expected EIO or a complete frame, actual {error}")
            return 0 if error.errno == errno.EIO else 2
        actual = len(read_file(f"{directory}/frame"))
    print(f"size of the published frame: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
