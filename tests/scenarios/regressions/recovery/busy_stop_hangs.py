"""A node that is stopped while another node changes its open files must leave cleanly.

A process on node 0 has files open, and node 1 touches one after the other. The daemon of node 0
gets SIGTERM, and must leave cleanly, also with a busy mount (MNT-4). In the control,
the process has closed the files before the stop.
"""

import multiprocessing
import os
import select
import signal
import sys
import time
from collections.abc import Callable
from multiprocessing.synchronize import Event

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file

IS_CONTROL = "--control" in sys.argv
FILE_COUNT = 960
WRITER_COUNT = 8
ROUND_COUNT = 4
MAX_STOP_DURATION = 30
TIMEOUT = 60


def hold_files(directory: str, ready: Event, finished: Event) -> None:
    descriptors = [
        os.open(f"{directory}/{index}", os.O_CREAT | os.O_RDONLY) for index in range(FILE_COUNT)
    ]
    if IS_CONTROL:
        for descriptor in descriptors:
            os.close(descriptor)
    ready.set()
    finished.wait()


def touch_files(directory: str, first_index: int, started: Event) -> None:
    for index in range(first_index, FILE_COUNT, WRITER_COUNT):
        os.utime(f"{directory}/{index}")
        started.set()


def start_process(function: Callable[..., object], *arguments: object) -> multiprocessing.Process:
    process = multiprocessing.Process(target=function, args=arguments, daemon=True)
    process.start()
    return process


def wait_for_event(event: Event) -> None:
    if not event.wait(TIMEOUT):
        raise RuntimeError(f"a child process made no progress within TIMEOUT={TIMEOUT} s")


def terminate_daemon(pid: int) -> float:
    """Returns the seconds from SIGTERM until the process `pid` exits, at most 2 * TIMEOUT."""
    descriptor, start_time = os.pidfd_open(pid), get_time()
    os.kill(pid, signal.SIGTERM)
    select.select([descriptor], [], [], 2 * TIMEOUT)
    os.close(descriptor)
    return get_time() - start_time


def run_test() -> int:
    with Cluster(3, arguments=["--network-rtt", "10ms"]) as cluster:
        for round_index in range(ROUND_COUNT):
            name, daemon_pid = f"round{round_index}", cluster.wait_until_healthy()[0]["pid"]
            os.mkdir(cluster.get_path(0, name))
            ready, started, finished = (multiprocessing.Event() for _ in range(3))
            processes = [start_process(hold_files, cluster.get_path(0, name), ready, finished)]
            wait_for_event(ready)
            processes += [
                start_process(touch_files, cluster.get_path(1, name), index, started)
                for index in range(WRITER_COUNT)
            ]
            wait_for_event(started)
            time.sleep(0.3)
            duration = terminate_daemon(daemon_pid)
            finished.set()
            for process in processes:
                process.join(TIMEOUT)
            if duration > MAX_STOP_DURATION:
                print(
                    *read_file(f"{cluster.directory}/logs/node-0.log").decode().splitlines()[-2:],
                    sep="\n",
                )
                break
            cluster.control_node(0, "stop")  # Waits for the supervisor.
            cluster.control_node(0, "start")
    print(
        f"round {round_index}: expected an exit within {MAX_STOP_DURATION} s of SIGTERM, "
        f"actual {duration:.1f} s"
    )
    return 1 if duration > MAX_STOP_DURATION else 0


if __name__ == "__main__":
    exit_with_verdict(run_test)
