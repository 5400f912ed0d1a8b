"""A removed directory is freed once a file that was moved out of it is closed.

--control closes the file before it is moved.
"""

import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, run_rollfs

IS_CONTROL = "--control" in sys.argv
DIRECTORY_COUNT = 20
RECLAIM_TIMEOUT_S = 61


def count_orphans(cluster: Cluster) -> int:
    lines = run_rollfs("orphans", cluster.get_path(1)).stdout.splitlines()
    return sum(line[:1].isdigit() for line in lines)


def run_test() -> int:
    with Cluster(2) as cluster:
        for index in range(DIRECTORY_COUNT):
            os.mkdir(cluster.get_path(0, f"job{index}"))
            with open(cluster.get_path(0, f"job{index}/log"), "wb") as log:
                if IS_CONTROL:
                    log.close()
                directory = cluster.get_path(1, f"job{index}")
                os.rename(f"{directory}/log", f"{directory}.log")
                os.rmdir(directory)
                time.sleep(0.1)
        deadline = time.monotonic() + RECLAIM_TIMEOUT_S
        while (orphan_count := count_orphans(cluster)) and time.monotonic() < deadline:
            time.sleep(1)
    print(f"{orphan_count} of {DIRECTORY_COUNT} removed directories are still allocated")
    return int(orphan_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
