"""Removed files that no process uses are freed within 60 s, also across a live upgrade.

Node 1 uses small trees, closes all their files, and is upgraded repeatedly. Node 0 moves entries
out of a subdirectory, and removes each tree. --control omits the lookup of an absent name.
"""

import multiprocessing
import os
import shutil
import sys
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, get_time, run_rollfs

JOB_COUNT, LOAD_DURATION_S, RECLAIM_TIMEOUT_S = 6, 12, 61


def use_and_remove_trees(cluster: Cluster, deadline: float) -> None:
    index = 0
    while get_time() < deadline:
        index += 1
        owner, user = (cluster.get_path(node, f"{os.getpid()}-{index}") for node in (0, 1))
        os.makedirs(f"{owner}/parent/child")
        os.mknod(f"{owner}/parent/file")
        os.mknod(f"{owner}/source")
        for name in ("parent/child", "parent/file", "source"):
            os.lstat(f"{user}/{name}")
        if "--control" not in sys.argv:
            os.access(f"{user}/parent/child/absent", os.F_OK)
        os.listdir(f"{user}/parent")
        os.link(f"{user}/source", f"{user}/parent/link")
        os.close(os.open(f"{user}/parent/file", os.O_RDWR))
        if index % 2:
            os.rename(f"{owner}/parent/file", f"{owner}/file")
            os.rename(f"{owner}/parent/child", f"{owner}/child")
        shutil.rmtree(owner)


def count_orphans(cluster: Cluster) -> int:
    return sum(status["orphan_count"] for status in cluster.wait_until_healthy())


def main() -> int:
    with Cluster(2, "512M") as cluster:
        deadline = get_time() + LOAD_DURATION_S
        jobs = [
            multiprocessing.Process(target=use_and_remove_trees, args=(cluster, deadline))
            for _ in range(JOB_COUNT)
        ]
        for job in jobs:
            job.start()
        while get_time() < deadline:
            run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", BINARY)
        for job in jobs:
            job.join()
        if any(job.exitcode for job in jobs):
            return 2
        deadline = get_time() + RECLAIM_TIMEOUT_S
        while (orphan_count := count_orphans(cluster)) and get_time() < deadline:
            time.sleep(1)
    print(f"orphans {RECLAIM_TIMEOUT_S} s after the last job: expected=0 actual={orphan_count}")
    return int(orphan_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
