"""Of the nodes that rename one file to one target, exactly one succeeds.

Four workers claim 500 jobs by that rename. Exactly one call per job may succeed, and the others
must fail. --control runs all workers on one node.
"""

import errno
import multiprocessing
import os
import signal
import sys
from collections import Counter

from fault_cluster import Cluster, exit_with_verdict, write_file

JOB_COUNT, WORKER_COUNT = 500, 4


def claim_jobs(root: str) -> list:
    claimed = []
    while names := sorted(os.listdir(f"{root}/queue")):
        try:
            os.rename(f"{root}/queue/{names[0]}", f"{root}/running/{names[0]}")
            claimed.append(names[0])
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ESTALE):
                raise
    return claimed


def main() -> int:
    with Cluster(WORKER_COUNT) as cluster:
        for name in ("queue", "running"):
            os.mkdir(cluster.get_path(0, name))
        for index in range(JOB_COUNT):
            write_file(cluster.get_path(0, f"queue/job{index:04}"), b"frame")
        roots = [
            cluster.get_path(0 if "--control" in sys.argv else node) for node in range(WORKER_COUNT)
        ]
        with multiprocessing.Pool(
            WORKER_COUNT, signal.signal, (signal.SIGTERM, signal.SIG_DFL)
        ) as pool:
            claim_counts = Counter(
                name for names in pool.map_async(claim_jobs, roots, 1).get(180) for name in names
            )
    duplicate_count = sum(count > 1 for count in claim_counts.values())
    print(
        f"jobs of {JOB_COUNT} whose rename succeeded in more than one worker: expected=0 "
        f"actual={duplicate_count}"
    )
    return int(duplicate_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
