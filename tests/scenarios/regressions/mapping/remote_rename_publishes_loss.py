"""No other node can rename, and so publish, a file whose acknowledged writes were lost.

Node 1 loses its disk path while a job stores to a mapping of a frame, is evicted, and
rejoins. Either the rename on node 0 must fail, or the frame must be complete. --control renames on
node 1.
"""

import errno
import os
import sys

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, read_file, write_file
from node_log import wait_for_log_line
from uncommitted_changes import STORED_DATA, hold_stores

CHUNK = b"p" * 16 * KIB


def main() -> int:
    with ControlledCluster(2) as cluster:
        os.mkdir(cluster.get_path(1, "renders"))
        write_file(cluster.get_path(1, "renders/frame.tmp"), CHUNK)
        with hold_stores(cluster, "renders/frame.tmp"):
            wait_for_log_line(cluster, 0, b"is recovered")
        wait_for_log_line(cluster, 1, b"has rejoined")
        directory = cluster.get_path(1 if "--control" in sys.argv else 0, "renders")
        try:
            os.rename(f"{directory}/frame.tmp", f"{directory}/frame")
        except OSError as error:
            print(f"rename: expected EIO or a complete frame, actual {error}")
            return 0 if error.errno == errno.EIO else 2
        actual = read_file(f"{directory}/frame")[: len(STORED_DATA)]
    print(f"start of the published frame: expected {STORED_DATA}, actual {actual}")
    return int(actual != STORED_DATA)


if __name__ == "__main__":
    exit_with_verdict(main)
