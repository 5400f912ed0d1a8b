"""An orphan cannot change the volume after a lost lock, even if the kernel drops its fork event.

The script shrinks the socket of those events, and overflows it while the daemon is stopped. The
lock is lost in a crash of that daemon, or in a later eviction. A later job keeps its access.
"""

import contextlib
import ctypes
import os
import signal
import socket
import subprocess
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict, run_rollfs
from node_log import wait_for_log_line
from regressions.locks.lost_lock_early_orphans import run_orphans, start_ancestor, start_orphan

SYS_PIDFD_GETFD, NETLINK_CONNECTOR, FORK_COUNT = 438, 11, 50


def copy_fork_socket(daemon_id: int) -> socket.socket:
    process = os.pidfd_open(daemon_id)
    for path in Path(f"/proc/{daemon_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if not os.readlink(path).startswith("socket:"):
                continue
        descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process, int(path.name), 0)
        if descriptor < 0:
            continue
        with socket.socket(fileno=descriptor) as copy:
            if (copy.family, copy.proto) == (socket.AF_NETLINK, NETLINK_CONNECTOR):
                return socket.socket(fileno=copy.detach())
    raise RuntimeError(f"the daemon with pid={daemon_id} has no socket for process events")


def run_case(is_crash: bool) -> dict[str, str]:
    with Cluster(2, arguments=("-o", "hard")) as cluster:
        directory = cluster.get_path(1)
        holder = start_ancestor(directory, "lock")
        start_orphan(holder, "reported")
        daemon_id = cluster.wait_until_healthy()[1]["pid"]
        os.kill(daemon_id, signal.SIGSTOP)
        with copy_fork_socket(daemon_id) as events:
            events.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 0)
        for _ in range(FORK_COUNT):
            subprocess.run(["true"], check=True)
        start_orphan(holder, "unreported")
        os.kill(daemon_id, signal.SIGKILL if is_crash else signal.SIGCONT)
        wait_for_log_line(cluster, 1, b"has dropped process events")
        if not is_crash:
            run_rollfs("node", "evict", cluster.get_path(0), "node-1")
            wait_for_log_line(cluster, 1, b"has rejoined")
        cluster.wait_until_healthy()
        results = run_orphans(holder, 2)
        status = subprocess.call(["mkdir", f"{directory}/later"])
        return results | {"later": "failure" if status else "success"}


def main() -> int:
    expected = {"reported": "EIO", "unreported": "EIO", "later": "success"}
    actual = [run_case(is_crash) for is_crash in (True, False)]
    print(f"mkdir after a crash and after an eviction: {expected=} {actual=}")
    return int(actual != [expected, expected])


if __name__ == "__main__":
    exit_with_verdict(main)
