"""A node that has rejoined after a crash of its daemon sees the time of a scratch file within 1 s.

Node 0 creates and unlinks a scratch file just after the rejoin of node 1, which serves calls but is
still a suspect. Both nodes must report the same directory time 3 s later. --control waits until
node 1 is no suspect.
"""

import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict

WARM_UP_COUNT, READ_DELAY = 100, 3


def create_scratch_file(path: str) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.unlink(path)
    os.close(descriptor)


def has_suspect(cluster: Cluster) -> bool:
    statuses = cluster.wait_until_healthy()
    return any(member["is_suspect"] for status in statuses for member in status["members"])


def main() -> int:
    with Cluster(2) as cluster:
        os.mkdir(cluster.get_path(0, "scratch"))
        for index in range(WARM_UP_COUNT):
            for node in range(2):
                create_scratch_file(cluster.get_path(node, f"scratch/{node}-{index}"))
        cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        os.stat(cluster.get_path(1, "scratch"))
        while "--control" in sys.argv and has_suspect(cluster):
            time.sleep(0.2)
        print("node 1 is a suspect:", has_suspect(cluster))
        create_scratch_file(cluster.get_path(0, "scratch/last"))
        time.sleep(READ_DELAY)
        expected, actual = (os.stat(cluster.get_path(x, "scratch")).st_mtime_ns for x in range(2))
    print(f"st_mtime_ns on node 1 after {READ_DELAY} s: {expected=} {actual=}")
    return int(expected != actual)


if __name__ == "__main__":
    exit_with_verdict(main)
