"""A directory time that `stat` has returned survives a clean unmount, and is in a later snapshot.

Node 1 creates and unlinks a scratch file in a shared directory, and is killed. Node 0 reports the
time of that change, creates a snapshot and unmounts. --control unmounts node 1 instead of the kill.
"""

import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, run_rollfs

WARM_UP_COUNT, MAX_TIME_LAG = 100, 1.2


def create_scratch_file(path: str) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.unlink(path)
    os.close(descriptor)


def main() -> int:
    with Cluster(2) as cluster:
        directory = cluster.get_path(0, "scratch")
        os.mkdir(directory)
        for index in range(WARM_UP_COUNT):
            for node in range(2):
                create_scratch_file(cluster.get_path(node, f"scratch/{node}-{index}"))
        time.sleep(MAX_TIME_LAG)
        create_scratch_file(cluster.get_path(1, "scratch/last"))
        time.sleep(MAX_TIME_LAG)
        cluster.control_node(1, "stop" if "--control" in sys.argv else "kill")
        expected = os.stat(directory).st_mtime_ns
        run_rollfs("snapshot", "create", cluster.get_path(0), "now")
        snapshot_time = os.stat(cluster.get_path(0, ".snapshots/now/scratch")).st_mtime_ns
        cluster.control_node(0, "stop")
        cluster.control_node(0, "start")
        actual = os.stat(directory).st_mtime_ns
    print(f"st_mtime_ns: {expected=} {snapshot_time=} after the remount: {actual=}")
    return int(not expected == snapshot_time == actual)


if __name__ == "__main__":
    exit_with_verdict(main)
