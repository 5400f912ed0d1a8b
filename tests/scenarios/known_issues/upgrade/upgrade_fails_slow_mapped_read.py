"""A slow read into a shared mapping keeps its data across a live upgrade from release 1.2.1.

The source is a second volume whose disk pauses. --control omits the upgrade.
"""

import os
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs
from slow_mapped_read import run_slow_read


def upgrade_node(cluster: Cluster) -> None:
    os.stat(cluster.get_path(0, "target"))  # Drops the pages of node 1.
    if "--control" not in sys.argv:
        run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", BINARY)


def main() -> int:
    with Cluster(2, arguments=["--binary", os.environ["ROLLFS_1_2_1_BINARY"]]) as cluster:
        actual = run_slow_read(cluster, cluster.get_path(1), lambda: upgrade_node(cluster))
    print(f"error of msync or fsync, and bytes lost silently: expected=(0, 0) {actual=}")
    return int(actual != (0, 0))


if __name__ == "__main__":
    exit_with_verdict(main)
