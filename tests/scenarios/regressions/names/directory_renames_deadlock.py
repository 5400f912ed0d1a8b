"""mkdir, rmdir and rename of directories on three nodes do not deadlock.

With --control, all workers use one node.
"""

import contextlib
import multiprocessing
import os
import random
import signal
import sys

from fault_cluster import Cluster, exit_with_verdict, get_time

NODE_COUNT, WORKER_COUNT = 3, 6
ROUND_COUNT, ROUND_DURATION = 20, 3
MAX_CALL_DURATION = 20


def change_directories(root: str) -> float:
    """Returns the longest duration of a call."""
    random.seed()
    paths = [f"{root}/p{parent}/d{index}" for parent in range(2) for index in range(3)]
    calls = [(os.mkdir, 1), (os.rmdir, 1), (os.rename, 2), (os.listdir, 1), (os.stat, 1)]
    max_duration, deadline = 0.0, get_time() + ROUND_DURATION
    while (start_time := get_time()) < deadline:
        function, argument_count = random.choice(calls)
        with contextlib.suppress(OSError):
            function(*random.sample(paths, argument_count))
        max_duration = max(max_duration, get_time() - start_time)
    return max_duration


def main() -> int:
    node_count = 1 if "--control" in sys.argv else NODE_COUNT
    with (
        Cluster(NODE_COUNT) as cluster,
        multiprocessing.Pool(WORKER_COUNT, signal.signal, (signal.SIGTERM, signal.SIG_DFL)) as pool,
    ):
        for parent in ("p0", "p1"):
            os.mkdir(cluster.get_path(0, parent))
        roots = [cluster.get_path(index % node_count) for index in range(WORKER_COUNT)]
        durations: list[float] = []
        while len(durations) < ROUND_COUNT and max(durations, default=0) < MAX_CALL_DURATION:
            durations.append(max(pool.map(change_directories, roots, 1)))
    print(f"longest call in {len(durations)} rounds: {max(durations):.1f} s")
    return int(max(durations) >= MAX_CALL_DURATION)


if __name__ == "__main__":
    exit_with_verdict(main)
