"""Writers at a user limit and a directory limit get their results within 4 s on a healthy cluster.

Six processes on three nodes append to their own files, and truncate them after 20 writes. No file
is removed, and the volume has free space. --control omits the user limit.
"""

import errno
import multiprocessing
import os
import random
import sys

from fault_cluster import Cluster, exit_with_verdict, get_time, run_rollfs
from uncommitted_changes import get_error

NODE_COUNT, WRITER_COUNT, USER_ID, RUN_DURATION, MAX_LATENCY = 3, 6, 1000, 15, 4


def measure_max_latency(path: str) -> float:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.fchown(descriptor, USER_ID, USER_ID)
    deadline, latencies = get_time() + RUN_DURATION, []
    while (start_time := get_time()) < deadline:
        error = get_error(os.write, descriptor, b"x" * random.choice((4096, 300_000)))
        assert error in (0, errno.EDQUOT), error
        latencies.append(get_time() - start_time)
        if len(latencies) % 20 == 0:
            os.ftruncate(descriptor, 0)
    os.close(descriptor)
    return round(max(latencies), 2)


def main() -> int:
    with Cluster(NODE_COUNT) as cluster:
        root = cluster.get_path(0)
        os.mkdir(f"{root}/show")
        run_rollfs("quota", "set", root, "--path", f"{root}/show", "--capacity", "4M")
        if "--control" not in sys.argv:
            run_rollfs("quota", "set", root, "--user", USER_ID, "--capacity", "4M")
        paths = [
            cluster.get_path(index % NODE_COUNT, f"show/{index}") for index in range(WRITER_COUNT)
        ]
        with multiprocessing.get_context("fork").Pool(WRITER_COUNT) as pool:
            latencies = pool.map(measure_max_latency, paths, chunksize=1)
    print(f"longest write of each process: expected below {MAX_LATENCY} s, actual {latencies=}")
    return int(max(latencies) >= MAX_LATENCY)


if __name__ == "__main__":
    exit_with_verdict(main)
