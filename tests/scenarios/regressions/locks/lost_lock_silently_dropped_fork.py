"""An orphan cannot change the volume after a lost lock, even if its fork event vanishes silently.

The kernel does that under memory pressure, and for perf events on a CPU that has come online. The
script instead consumes the events while the daemon is stopped. A later job keeps its access.
"""

import contextlib
import os
import signal
import socket
import subprocess

from fault_cluster import KIB, Cluster, exit_with_verdict, run_rollfs
from node_log import wait_for_log_line
from regressions.locks.lost_lock_early_orphans import run_orphans, start_ancestor, start_orphan
from regressions.locks.lost_lock_unreported_orphans import copy_fork_socket


def main() -> int:
    with Cluster(2, arguments=("-o", "hard")) as cluster:
        directory = cluster.get_path(1)
        holder = start_ancestor(directory, "lock")
        start_orphan(holder, "first")  # Returns once the lock is held.
        daemon_id = cluster.wait_until_healthy()[1]["pid"]
        with copy_fork_socket(daemon_id) as events:
            os.kill(daemon_id, signal.SIGSTOP)
            start_orphan(holder, "dropped")
            with contextlib.suppress(BlockingIOError):
                while events.recv(KIB, socket.MSG_DONTWAIT):
                    pass
            os.kill(daemon_id, signal.SIGCONT)
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        wait_for_log_line(cluster, 1, b"has rejoined")
        cluster.wait_until_healthy()
        actual = run_orphans(holder, 2)
        actual["later"] = "failure" if subprocess.call(["mkdir", f"{directory}/a"]) else "success"
    expected = {"first": "EIO", "dropped": "EIO", "later": "success"}
    print(f"results of mkdir: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
