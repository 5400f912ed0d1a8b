"""An orphan cannot write after its ancestor has lost a file lock, also in a PID namespace.

The daemons and the jobs share that namespace, in which the process event connector reports no
forks. The orphan of an unrelated process keeps its access. The second case adds a live upgrade and
a crash of the daemon, which lose the unread events.
"""

import os
import signal
import subprocess
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs
from node_log import wait_for_log_line
from regressions.locks.lost_lock_early_orphans import run_orphans, start_ancestor, start_orphan


def run_eviction() -> dict[str, str]:
    with Cluster(2, arguments=("-o", "hard")) as cluster:
        holder, bystander = (
            start_ancestor(cluster.get_path(1), name) for name in ("lock", "other")
        )
        start_orphan(holder, "before_eviction")
        start_orphan(bystander, "unrelated")
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        wait_for_log_line(cluster, 1, b"has rejoined")
        start_orphan(holder, "after_eviction")
        return run_orphans(holder, 2) | run_orphans(bystander, 1)


def run_crash() -> dict[str, str]:
    with Cluster(2, arguments=("-o", "hard")) as cluster:
        holder = start_ancestor(cluster.get_path(1), "lock")
        start_orphan(holder, "before_upgrade")
        run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", BINARY)
        daemon_id = cluster.wait_until_healthy()[1]["pid"]
        os.kill(daemon_id, signal.SIGSTOP)
        start_orphan(holder, "without_daemon")
        os.kill(daemon_id, signal.SIGKILL)
        cluster.wait_until_healthy()
        return run_orphans(holder, 2)


def main() -> int:
    actual = run_eviction() | run_crash()
    expected = dict.fromkeys(actual, "EIO") | {"unrelated": "success"}
    print(f"mkdir by the orphans: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    if os.getppid() != 1:  # The shell reaps the orphans of the namespace.
        prefix = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", '"$@"; exit $?', "sh"]
        sys.exit(subprocess.call([*prefix, sys.executable, *sys.argv]))
    exit_with_verdict(main)
