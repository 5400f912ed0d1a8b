"""getcwd has the new path when another node's rename returns, also beside unrelated rmdirs.

Other jobs create files in the parent of the renamed directory, which slows the local move.
--control makes the unrelated jobs create and remove files instead of directories.
"""

import multiprocessing
import os
import sys
import time
from collections import Counter
from multiprocessing.synchronize import Event

from fault_cluster import Cluster, exit_with_verdict

IS_CONTROL = "--control" in sys.argv
ROUND_COUNT, JOB_COUNT = 200, 4


def create_and_remove(path: str, is_file: bool, stop_event: Event) -> None:
    while not stop_event.is_set():
        if is_file:
            os.mknod(path)
            os.unlink(path)
        else:
            os.mkdir(path)
            os.rmdir(path)


def classify_working_directory(expected_name: str) -> str | None:
    try:
        return "current" if os.path.basename(os.getcwd()) == expected_name else "old"
    except OSError as error:
        return error.strerror


def run_test() -> int:
    counts: Counter[str | None] = Counter()
    with Cluster(2, arguments=["--disk-latency", "2ms"]) as cluster:
        os.makedirs(cluster.get_path(0, "jobs/0"))
        loads = []
        for index in range(JOB_COUNT):
            os.mkdir(cluster.get_path(1, f"unrelated{index}"))
            loads += [(f"unrelated{index}/temporary", IS_CONTROL), (f"jobs/file{index}", True)]
        stop_event = multiprocessing.Event()
        jobs = [
            multiprocessing.Process(
                target=create_and_remove,
                args=(cluster.get_path(1, name), is_file, stop_event),
                daemon=True,
            )
            for name, is_file in loads
        ]
        for job in jobs:
            job.start()
        os.chdir(cluster.get_path(1, "jobs/0"))
        for index in range(ROUND_COUNT):
            parent = cluster.get_path(0, "jobs")
            os.rename(f"{parent}/{index}", f"{parent}/{index + 1}")
            counts[classify_working_directory(str(index + 1))] += 1
            time.sleep(0.02)
        stop_event.set()
        for job in jobs:
            job.join(30)
    print(f"results of getcwd: expected only 'current', actual {dict(counts)}")
    return int(counts["current"] != ROUND_COUNT)


if __name__ == "__main__":
    exit_with_verdict(run_test)
