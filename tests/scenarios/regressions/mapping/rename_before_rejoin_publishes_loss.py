"""Even before its writer's node has rejoined, no node can rename a file that has lost stores.

--control waits for the rejoin.
"""

import errno
import os
import sys

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file
from node_log import wait_for_log_line
from uncommitted_changes import STORED_DATA, evict_node, hold_stores


def main() -> int:
    with ControlledCluster(3) as cluster:
        write_file(cluster.get_path(1, "frame.tmp"), b"first")
        with hold_stores(cluster, "frame.tmp"):
            evict_node(cluster, 1)
            if "--control" in sys.argv:
                cluster.control_node(1, "reconnect-disk")
                wait_for_log_line(cluster, 1, b"has rejoined")
            try:
                os.rename(cluster.get_path(0, "frame.tmp"), cluster.get_path(0, "frame"))
            except OSError as error:
                return 0 if error.errno == errno.EIO else 2
        content = read_file(cluster.get_path(0, "frame"))[: len(STORED_DATA)]
    print(f"expected EIO or {STORED_DATA!r}, actual {content!r}")
    return int(content != STORED_DATA)


if __name__ == "__main__":
    exit_with_verdict(main)
