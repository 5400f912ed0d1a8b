"""A file that another node has truncated, rewritten and fsynced can be renamed on every node.

Node 1 loses a store to a shared mapping and rejoins. The job is repeated on node 0. Node 1
then renames the complete file. --control omits the loss of the disk.
"""

import os
import sys
import time

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, write_file
from uncommitted_changes import evict_node, hold_stores

CHUNK = b"p" * 16 * KIB


def main() -> int:
    with ControlledCluster(3) as cluster:
        directory = cluster.get_path(1, "renders")
        os.mkdir(directory)
        os.mkdir(f"{directory}/staging")
        write_file(f"{directory}/staging/frame", CHUNK)
        with hold_stores(cluster, "renders/staging/frame"):
            if "--control" not in sys.argv:
                evict_node(cluster, 1)
        write_file(cluster.get_path(0, "renders/staging/frame"), 2 * CHUNK)
        for _ in range(3):
            try:
                os.rename(f"{directory}/staging/frame", f"{directory}/frame")
                return 0
            except OSError as error:
                print(f"rename: expected=success actual={error.strerror}")
                time.sleep(1)
    return 1


if __name__ == "__main__":
    exit_with_verdict(main)
