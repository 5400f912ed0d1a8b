"""A slow read into a shared mapping keeps its data across a crash of the daemon.

The source is a second volume whose disk pauses. The target's daemon crashes before any data
arrives. --control omits the crash.
"""

import os
import sys

from fault_cluster import Cluster, exit_with_verdict
from slow_mapped_read import run_slow_read


def crash_daemon(cluster: Cluster) -> None:
    os.stat(cluster.get_path(0, "target"))  # Node 1 then has no dirty page.
    if "--control" not in sys.argv:
        cluster.control_node(1, "crash")


def main() -> int:
    with Cluster(2) as cluster:
        actual = run_slow_read(cluster, cluster.get_path(1), lambda: crash_daemon(cluster))
    print(f"error of msync or fsync, and bytes lost silently: expected=(0, 0) {actual=}")
    return int(actual != (0, 0))


if __name__ == "__main__":
    exit_with_verdict(main)
