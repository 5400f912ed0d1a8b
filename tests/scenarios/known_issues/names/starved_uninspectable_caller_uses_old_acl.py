"""A user whom every state of a file excludes gets no access, however late its thread runs.

The uninspectable caller loses its CPU while it waits for the ACL. Another node then removes the
owning group's access, and gives the file to the caller's group. --control omits the last step.
"""

import multiprocessing
import os
import signal
import sys
import time
from multiprocessing.connection import Connection

from contention import GROUP_ID, switch_user
from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import find_daemon, mount_node
from regressions.names.late_lookup_undoes_rename import CPU, TRIAL_COUNT, occupy_cpu
from regressions.permissions.acl_with_old_group_admits import set_acl


def test_access(path: str, connection: Connection) -> None:
    os.sched_setaffinity(0, CPU)
    descriptor = os.open(path, os.O_PATH)
    switch_user()
    for _ in range(3):  # Caches the attributes, so that the ACL needs the first request.
        os.fstat(descriptor)
    connection.send(None)
    connection.recv()
    connection.send(os.access(f"/proc/self/fd/{descriptor}", os.W_OK))


def run_trial(local: str, remote: str, daemon_id: int) -> bool:
    os.mknod(remote)
    set_acl(remote, 7)
    time.sleep(2)  # The attributes of a file that has just changed get no timeout.
    connection, child_connection = multiprocessing.Pipe()
    caller = multiprocessing.Process(target=test_access, args=(local, child_connection))
    competitor = multiprocessing.Process(target=occupy_cpu, args=(0.5,))
    caller.start()
    connection.recv()
    os.kill(daemon_id, signal.SIGSTOP)  # Until the caller has lost its CPU.
    connection.send(None)
    time.sleep(0.05)
    competitor.start()
    time.sleep(0.05)
    os.kill(daemon_id, signal.SIGCONT)
    time.sleep(0.05)
    set_acl(remote, 0)
    if "--control" not in sys.argv:
        os.chown(remote, 0, GROUP_ID)
    competitor.join()
    caller.join()
    return connection.recv()


def main() -> int:
    os.sched_setaffinity(0, os.sched_getaffinity(0) - CPU)
    with Cluster(1, arguments=["--acl"]) as cluster, mount_node(cluster, False) as root:
        daemon_id = find_daemon(root)
        actual = sum(
            run_trial(f"{root}/{name}", cluster.get_path(0, name), daemon_id)
            for name in map(str, range(TRIAL_COUNT))
        )
    print(f"of {TRIAL_COUNT} calls of access, permitted: expected=0 {actual=}")
    return int(actual > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
