"""A file whose stat() failed during a disk outage of one node is freed after its removal.

Node 0 has looked up some files and never opened them. Its disk commands fail for over 30 s, so a
second stat() of each gives EIO. After its rejoin, node 1 removes the files. They stay orphans,
although no process has them open. --control makes no call during the outage.
"""

import multiprocessing
import os
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, write_file

FILE_COUNT, OUTAGE_SECONDS, RECLAIM_SECONDS = 8, 36, 75


def wait_for_reclaim(cluster: Cluster, timeout: float) -> int:
    """Returns the number of orphans that remain after `timeout` seconds."""
    deadline = get_time() + timeout
    while True:
        time.sleep(1)
        orphan_count = sum(status["orphan_count"] for status in cluster.wait_until_healthy())
        if orphan_count == 0 or get_time() >= deadline:
            return orphan_count


def run_test() -> int:
    with Cluster(3) as cluster, multiprocessing.Pool(FILE_COUNT) as pool:
        os.mkdir(cluster.get_path(1, "frames"))
        names = [f"frames/{index}" for index in range(FILE_COUNT)]
        for name in names:
            write_file(cluster.get_path(1, name), b"x" * MIB)
        paths = [cluster.get_path(0, name) for name in names]
        pool.map(os.stat, paths)
        write_file(
            cluster.get_path(1, "frames/other"), b"x"
        )  # Node 0 must read the directory again.
        os.stat(cluster.get_path(0, "frames"))
        cluster.inject_fault("disk-errors", "--rate", 1, "--node", 0)
        calls = pool.map_async(os.path.exists, [] if "--control" in sys.argv else paths, 1)
        time.sleep(OUTAGE_SECONDS)
        cluster.inject_fault("heal")
        print(f"failed stat() calls: {calls.get(60).count(False)}")
        time.sleep(3)
        cluster.wait_until_healthy()
        for name in names:
            os.unlink(cluster.get_path(1, name))
        orphan_count = wait_for_reclaim(cluster, RECLAIM_SECONDS)
        pool.map(os.path.exists, paths)
        print(
            f"orphans after node 0 has looked the names up again: {wait_for_reclaim(cluster, 10)}"
        )
    print(f"orphans {RECLAIM_SECONDS} s after the removal: expected 0, actual {orphan_count}")
    return int(orphan_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
