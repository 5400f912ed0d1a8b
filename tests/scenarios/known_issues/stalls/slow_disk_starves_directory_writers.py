"""On a slow disk, no call in a directory that three nodes change takes over 30 s.

Each node has three processes in one directory: scratch files, renames, and mkdir with rmdir.
The disk has a latency of 500 ms for all nodes. --control gives each node its own directory.
"""

import contextlib
import multiprocessing
import os
import sys
import time
from collections.abc import Callable
from typing import TypeVar

from fault_cluster import Cluster, exit_with_verdict, get_time

NODE_COUNT, DURATION, STALL_LIMIT, LATENCY = 3, 60, 30, "500ms"
KINDS = ["scratch", "rename", "directory"]
Value = TypeVar("Value")


def change_names(path: str, kind: str, deadline: float) -> tuple[str, int, float]:
    durations: list[float] = []

    def measure_call(function: Callable[..., Value], *arguments: object) -> Value:
        start_time = get_time()
        result = function(*arguments)
        if start_time > deadline - DURATION - 1:
            durations.append(get_time() - start_time)
        return result

    while get_time() < deadline:
        if kind == "directory":
            measure_call(os.mkdir, path)
            measure_call(os.rmdir, path)
            continue
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, measure_call(os.open, path, os.O_RDWR | os.O_CREAT))
            if kind == "scratch":
                measure_call(os.unlink, path)
            else:
                measure_call(os.rename, path, f"{path}.done")
    return kind, len(durations), round(max(durations, default=DURATION), 1)


def main() -> int:
    with multiprocessing.Pool(NODE_COUNT * len(KINDS)) as pool, Cluster(NODE_COUNT) as cluster:
        deadline, tasks = get_time() + 2 + DURATION, []
        for node in range(NODE_COUNT):
            directory = cluster.get_path(node, str(node) if "--control" in sys.argv else "common")
            os.makedirs(directory, exist_ok=True)
            tasks += [(f"{directory}/{kind}-{node}", kind, deadline) for kind in KINDS]
        load = pool.starmap_async(change_names, tasks, 1)
        time.sleep(2)
        cluster.inject_fault("slow-disk", "--latency", LATENCY)
        time.sleep(DURATION)
        cluster.inject_fault("heal")
        results = load.get()
    print(
        f"call count and longest call of each process: expected<={STALL_LIMIT} s actual={results}"
    )
    return int(any(duration > STALL_LIMIT for _, _, duration in results))


if __name__ == "__main__":
    exit_with_verdict(main)
