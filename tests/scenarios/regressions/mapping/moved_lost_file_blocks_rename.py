"""A directory can be renamed once another node has moved a file with lost data out of it.

The move precedes the rejoin, after which it would fail. --control reports the loss to an fsync.
"""

import contextlib
import os
import sys

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, write_file
from uncommitted_changes import evict_node, hold_stores


def main() -> int:
    with ControlledCluster(3) as cluster:
        directory = cluster.get_path(1, "staging")
        os.mkdir(directory)
        write_file(f"{directory}/frame", b"p" * 16 * KIB)
        with hold_stores(cluster, "staging/frame"):
            evict_node(cluster, 1)
            paths = cluster.get_path(0, "staging/frame"), cluster.get_path(0, "damaged-frame")
            try:
                os.rename(*paths)
            except OSError:  # Node 0 accepts the loss. On node 1, it stays unreported.
                with open(paths[0], "rb") as reader, contextlib.suppress(OSError):
                    os.fsync(reader)
                os.rename(*paths)
        if "--control" in sys.argv:
            path = cluster.get_path(1, "damaged-frame")
            with open(path, "rb") as reader, contextlib.suppress(OSError):
                os.fsync(reader)
        assert not os.listdir(directory), f"{directory} is not empty"
        try:
            os.rename(directory, cluster.get_path(1, "done"))
        except OSError as error:
            print(f"rename of the empty directory: expected=success actual={error.strerror}")
            return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
