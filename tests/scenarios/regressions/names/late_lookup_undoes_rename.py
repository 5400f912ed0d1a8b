"""A directory follows a remote rename although the caller of its first lookup runs only later."""

import multiprocessing
import os
import signal
import time
from multiprocessing.connection import Connection

from fault_cluster import Cluster, exit_with_verdict

TRIAL_COUNT = 4
CPU = {sorted(os.sched_getaffinity(0))[os.getpid() % len(os.sched_getaffinity(0))]}


def occupy_cpu(duration: float) -> None:
    os.sched_setaffinity(0, CPU)
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        pass


def open_directory(parent: str, name: str, connection: Connection) -> None:
    os.sched_setaffinity(0, CPU)
    os.chdir(parent)
    os.listdir()  # The name then gets no timeout, so the rename has none to revoke.
    for _ in range(3):  # Caches the attributes, so that the LOOKUP is the first request.
        os.stat(".")
    connection.send(None)
    connection.recv()
    try:
        descriptor = os.open(name, os.O_PATH)
    except FileNotFoundError:
        descriptor = None
    connection.recv()
    connection.send(descriptor and os.readlink(f"/proc/self/fd/{descriptor}"))


def run_trial(cluster: Cluster, name: str) -> str | None:
    """Returns the path of the caller's descriptor, unless the rename has preceded its lookup."""
    daemon_id = cluster.get_status(1)["pid"]
    os.mkdir(cluster.get_path(0, name))
    connection, child_connection = multiprocessing.Pipe()
    arguments = (cluster.get_path(1), name, child_connection)
    caller = multiprocessing.Process(target=open_directory, args=arguments)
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
    os.rename(cluster.get_path(0, name), cluster.get_path(0, f"{name}.new"))
    competitor.join()
    connection.send(None)
    path = connection.recv()
    caller.join()
    return path


def run_scenario() -> int:
    os.sched_setaffinity(0, os.sched_getaffinity(0) - CPU)
    # With ACLs, the attributes of a lookup get no timeout either.
    with Cluster(2, arguments=["--acl"]) as cluster:
        paths = list(filter(None, (run_trial(cluster, str(index)) for index in range(TRIAL_COUNT))))
    assert paths, "every rename has preceded its lookup"
    print(f"expected only new names, actual {[os.path.basename(path) for path in paths]}")
    return int(not all(path.endswith(".new") for path in paths))


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
