"""A job whose file lock has ended with its mount cannot write through a mount that already existed.

Both mounts are on one host. The job's node is killed, and the other one takes the lock. --control
omits that, so the lock is intact and the write must succeed.
"""

import os
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict
from regressions.locks.lost_lock_holder_uses_other_path import start_holder

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    with Cluster(2) as cluster:
        os.mkdir(cluster.get_path(0, "earlier"))  # A mount looks for former holders only once.
        holder = start_holder(cluster.get_path(1, "lock"))
        if not IS_CONTROL:
            cluster.control_node(1, "kill")
            subprocess.run(["flock", cluster.get_path(0, "lock"), "true"], check=True, timeout=90)
        holder.communicate(f"{cluster.get_path(0, 'output')}\n", timeout=60)
        actual = os.path.exists(cluster.get_path(0, "output"))
    print(f"the holder has created a directory: expected={IS_CONTROL} {actual=}")
    return int(actual != IS_CONTROL)


if __name__ == "__main__":
    exit_with_verdict(main)
