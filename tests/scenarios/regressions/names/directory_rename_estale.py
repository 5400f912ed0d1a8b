"""rename() of a directory does not fail with ESTALE while other nodes rename it.

Four workers move one directory among three parents, for up to 150 s. --control runs all workers on
one node, for 20 s.
"""

import errno
import multiprocessing
import os
import random
import sys
from multiprocessing.sharedctypes import Synchronized

from fault_cluster import (
    Cluster,
    exit_with_verdict,
    get_time,
)

PARENTS = ["queued", "running", "running/held"]


def move_directory(
    root: str, deadline: float, call_count: Synchronized, error_count: Synchronized
) -> None:
    random.seed()
    while get_time() < deadline and error_count.value < 3:
        source, target = random.sample(PARENTS, 2)
        try:
            if os.listdir(f"{root}/{source}").count("job"):
                call_count.value += 1
                os.rename(f"{root}/{source}/job", f"{root}/{target}/job")
        except OSError as error:
            with error_count.get_lock():
                error_count.value += error.errno == errno.ESTALE


def main() -> int:
    is_control, call_count, error_count = (
        "--control" in sys.argv,
        multiprocessing.Value("i"),
        multiprocessing.Value("i"),
    )
    with Cluster(4) as cluster:
        for name in PARENTS + ["queued/job"]:
            os.mkdir(cluster.get_path(0, name))
        arguments = get_time() + (20 if is_control else 150), call_count, error_count
        workers = [
            multiprocessing.Process(
                target=move_directory,
                args=(cluster.get_path(0 if is_control else node), *arguments),
                daemon=True,
            )
            for node in range(4)
        ]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join(180)
    print(f"ESTALE in {call_count.value} renames: expected=0 actual={error_count.value}")
    return int(error_count.value > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
