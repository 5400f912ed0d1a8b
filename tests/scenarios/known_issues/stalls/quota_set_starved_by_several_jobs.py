"""The first `quota set` of a tree ends while several jobs rename directories inside that tree.

Each job moves its own empty directory between two directories, 20 times per second. No fault is
injected. --control omits the renames.
"""

import contextlib
import os
import subprocess
import sys
import threading
import time

from fault_cluster import Cluster, exit_with_verdict, get_time, run_rollfs

JOB_COUNT, DIRECTORY_COUNT, RENAME_INTERVAL, TIMEOUT = 8, 500, 0.05, 20


def move_directory(parent: str, stop_event: threading.Event) -> None:
    source, target = f"{parent}/queued/shot", f"{parent}/running/shot"
    while not stop_event.wait(RENAME_INTERVAL):
        os.rename(source, target)
        source, target = target, source


def main() -> int:
    with Cluster(3) as cluster:
        root, tree = cluster.get_path(0), cluster.get_path(0, "show")
        for index in range(DIRECTORY_COUNT):
            os.makedirs(f"{tree}/assets/{index}")
        stop_event = threading.Event()
        jobs = []
        for index in range(JOB_COUNT):
            parent = cluster.get_path(1 + index % 2, f"show/job{index}")
            os.makedirs(f"{parent}/queued/shot")
            os.mkdir(f"{parent}/running")
            jobs.append(threading.Thread(target=move_directory, args=(parent, stop_event)))
        if "--control" in sys.argv:
            stop_event.set()
        for job in jobs:
            job.start()
        time.sleep(1)
        start_time, has_finished = get_time(), False
        with contextlib.suppress(subprocess.TimeoutExpired):
            run_rollfs("quota", "set", root, "--path", tree, "--inodes", "1M", timeout=TIMEOUT)
            has_finished = True
        print(f"quota set: expected=finished {has_finished=} in {get_time() - start_time:.1f} s")
        stop_event.set()
        for job in jobs:
            job.join()
    return int(not has_finished)


if __name__ == "__main__":
    exit_with_verdict(main)
