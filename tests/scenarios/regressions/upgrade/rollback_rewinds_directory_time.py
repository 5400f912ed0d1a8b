"""A rollback does not change the modification time of a directory with recent scratch files.

Two nodes create and unlink scratch files in one directory for about 2 s, and both then report its
time. The cluster is rolled back. Both must report the same after the 70 s for which they keep the
times of scratch files in memory.
--control omits the rollback.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, get_time, run_rollfs


def create_scratch_files(prefix: str) -> None:
    deadline, index = get_time() + 2, 0
    while get_time() < deadline:
        index += 1
        with open(f"{prefix}-{index}", "w+b") as file:
            os.unlink(file.name)
        time.sleep(0.005)


def get_directory_times(cluster: Cluster) -> list[int]:
    return [os.stat(cluster.get_path(node, "scratch")).st_mtime_ns for node in range(2)]


def run_test() -> int:
    with Cluster(2) as cluster, ThreadPoolExecutor() as executor:
        os.mkdir(cluster.get_path(0, "scratch"))
        list(
            executor.map(
                create_scratch_files,
                [cluster.get_path(node, f"scratch/{node}") for node in range(2)],
            )
        )
        time.sleep(1.2)  # The time of a scratch file shows on all nodes within 1 s.
        first_times = get_directory_times(cluster)
        if "--control" not in sys.argv:
            run_rollfs("upgrade", "rollback", cluster.get_path(0))
        time.sleep(85)
        changes = [
            (last - first) // 10**6
            for first, last in zip(first_times, get_directory_times(cluster), strict=True)
        ]
    print(f"change of st_mtime on each node in ms: expected [0, 0], actual {changes}")
    return int(changes != [0, 0])


if __name__ == "__main__":
    exit_with_verdict(run_test)
