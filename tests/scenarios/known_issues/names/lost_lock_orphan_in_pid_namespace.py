"""An orphan cannot write after its ancestor has lost a file lock, also in a PID namespace.

The daemons and the jobs share that namespace, in which the kernel reports no forks.
"""

import os
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, run_rollfs
from node_log import wait_for_log_line
from regressions.locks.lost_lock_early_orphans import run_orphans, start_ancestor, start_orphan


def main() -> int:
    with Cluster(2, arguments=("-o", "hard")) as cluster:
        holder = start_ancestor(cluster.get_path(1), "lock")
        start_orphan(holder, "orphan")
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        wait_for_log_line(cluster, 1, b"has rejoined")
        actual = run_orphans(holder, 1)["orphan"]
    print(f"mkdir by the orphan: expected=EIO {actual=}")
    return int(actual != "EIO")


if __name__ == "__main__":
    if os.getppid() != 1:  # The shell reaps the orphans of the namespace.
        prefix = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", '"$@"; exit $?', "sh"]
        sys.exit(subprocess.call([*prefix, sys.executable, *sys.argv]))
    exit_with_verdict(main)
