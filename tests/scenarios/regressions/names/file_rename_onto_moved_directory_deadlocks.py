"""The rename of a file onto a name that has just become a directory evicts no node.

Node 0 moves a directory to b/target and back, and node 1 does so with a file. Node 1 has the
directory open. --control moves the file on node 0.
"""

import contextlib
import multiprocessing
import os
import random
import sys
import time
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict, get_time

DURATION = 20


def move_directory(root: str, deadline: float) -> None:
    while get_time() < deadline:
        with contextlib.suppress(OSError):
            os.rename(f"{root}/b/directory", f"{root}/b/target")
            time.sleep(random.uniform(0, 0.05))
            os.rename(f"{root}/b/target", f"{root}/b/directory")
        time.sleep(random.uniform(0, 0.05))


def move_file(root: str, deadline: float) -> None:
    while get_time() < deadline:
        with contextlib.suppress(OSError):
            os.rename(f"{root}/b/file", f"{root}/b/target")
            os.rename(f"{root}/b/target", f"{root}/b/file")
        time.sleep(random.uniform(0, 0.05))


def find_log_lines(cluster: Cluster, text: str) -> list[str]:
    logs = Path(cluster.directory, "logs").glob("node-*.log")
    return [line for log in logs for line in log.read_text().splitlines() if text in line]


def run_scenario() -> int:
    with Cluster(2, arguments=["--network-rtt", "5ms"]) as cluster:
        os.makedirs(cluster.get_path(0, "b/directory"))
        os.mknod(cluster.get_path(0, "b/file"))
        descriptor = os.open(cluster.get_path(1, "b/directory"), os.O_RDONLY)
        deadline = get_time() + DURATION
        processes = [
            multiprocessing.Process(target=function, args=(cluster.get_path(node), deadline))
            for function, node in [
                (move_directory, 0),
                (move_file, int("--control" not in sys.argv)),
            ]
        ]
        for process in processes:
            process.start()
        while get_time() < deadline + 20 and not find_log_lines(cluster, "evicts node"):
            if not any(process.is_alive() for process in processes):
                break
            time.sleep(0.5)
        for process in processes:
            process.kill()
            process.join()
        os.close(descriptor)
        evictions = find_log_lines(cluster, "evicts node")
    print(f"expected no eviction, actual {evictions}")
    return int(bool(evictions))


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
