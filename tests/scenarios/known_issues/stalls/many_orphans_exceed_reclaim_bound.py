"""The orphans of a dead node are freed within 60 s, also if it had a million of them.

The scenario kills a node with fewer orphans, and extrapolates the time from the first freed one to
the last. --control does not extrapolate.
"""

import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time
from many_orphans import ORPHAN_COUNT, hold_orphans
from node_log import wait_for_log_line

FULL_ORPHAN_COUNT = ORPHAN_COUNT if "--control" in sys.argv else 1_000_000
TIME_LIMIT, TIMEOUT = 60, 300


def get_used_inode_count(root: str) -> int:
    status = os.statvfs(root)
    return status.f_files - status.f_ffree


def wait_for_inode_count(root: str, maximum_count: int) -> float:
    """Returns the time at which at most `maximum_count` inodes are in use."""
    deadline = get_time() + TIMEOUT
    while get_used_inode_count(root) > maximum_count:
        assert get_time() < deadline, f"over {maximum_count=} inodes are used after {TIMEOUT=} s"
        time.sleep(0.01)
    return get_time()


def main() -> int:
    with Cluster(2, arguments=["-o", "hard"]) as cluster:
        root = cluster.get_path(0)
        with hold_orphans(cluster.get_path(1)):
            cluster.control_node(1, "kill")
            wait_for_log_line(cluster, 0, b"replayed the log")
        fence_time = get_time()
        first_time = wait_for_inode_count(root, ORPHAN_COUNT * 95 // 100)
        last_time = wait_for_inode_count(root, ORPHAN_COUNT * 5 // 100)
    actual = first_time - fence_time + (last_time - first_time) * FULL_ORPHAN_COUNT / ORPHAN_COUNT
    print(f"extrapolated seconds until the space is free: expected<={TIME_LIMIT} {actual=:.1f}")
    return int(actual > TIME_LIMIT)


if __name__ == "__main__":
    exit_with_verdict(main)
