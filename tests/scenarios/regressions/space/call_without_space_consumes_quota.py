"""A call that fails with ENOSPC gives no other call EDQUOT.

A tree may take 100 MiB of a volume of 64 MiB. Two jobs keep trying to preallocate 99 MiB there,
while node 0 rewrites a file of 2 MiB. --control omits those jobs.
"""

import contextlib
import errno
import multiprocessing
import os
import sys
from multiprocessing.synchronize import Event

from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs

ROUND_COUNT = 100


def preallocate_in_loop(path: str, stop: Event) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    while not stop.is_set():
        with contextlib.suppress(OSError):
            os.posix_fallocate(descriptor, 0, 99 * MIB)


def main() -> int:
    with Cluster(2, "64M") as cluster:
        os.mkdir(cluster.get_path(0, "tree"))
        run_rollfs("quota", "set", cluster.get_path(0), "--path", "tree", "--capacity", "100M")
        stop = multiprocessing.Event()
        jobs = [
            multiprocessing.Process(
                target=preallocate_in_loop, args=(cluster.get_path(node, f"tree/{node}"), stop)
            )
            for node in ([] if "--control" in sys.argv else [0, 1])
        ]
        for job in jobs:
            job.start()
        error_count = 0
        try:
            for _ in range(ROUND_COUNT):
                with open(cluster.get_path(0, "tree/small"), "wb") as file:
                    try:
                        os.posix_fallocate(file.fileno(), 0, 2 * MIB)
                    except OSError as error:
                        assert error.errno in (errno.EDQUOT, errno.ENOSPC), error
                        error_count += error.errno == errno.EDQUOT
        finally:
            stop.set()
            for job in jobs:
                job.join()
    print(f"EDQUOT in {ROUND_COUNT=} rounds: expected=0 actual={error_count}")
    return int(error_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
