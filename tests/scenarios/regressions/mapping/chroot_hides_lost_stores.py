"""A job in a chroot below the mount that exits with status 0 has its stores, or readers get EIO.

The job has no descriptor, but another process of its node has. It exits while that node is paused
until its eviction. --control omits the other process.
"""

import os

from fault_cluster import ControlledCluster, exit_with_verdict
from regressions.mapping.lost_stores_readable_before_rejoin import run_fault


def main() -> int:
    with ControlledCluster(3) as cluster:
        os.mkdir(cluster.get_path(1, "root"))
        actual = run_fault(cluster, "pause", "root/chroot")
    print(f"result of the job before and after the rejoin: expected=not lost {actual=}")
    return int("lost" in actual)


if __name__ == "__main__":
    exit_with_verdict(main)
