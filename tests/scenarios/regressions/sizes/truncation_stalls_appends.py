"""Truncations do not stall the appends of two other nodes through descriptors with O_RDWR.

That is the mode "a+" of fopen(). --control opens the file with O_WRONLY instead.
"""

import multiprocessing
import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time

ACCESS_MODE = os.O_WRONLY if "--control" in sys.argv else os.O_RDWR
DURATION, STALL_DURATION, MAX_STALL_COUNT = 12, 0.9, 2


def measure_calls(path: str, is_truncating: bool) -> list[float]:
    descriptor = os.open(path, ACCESS_MODE | os.O_APPEND | os.O_CREAT)
    durations, deadline = [], get_time() + DURATION
    while (start_time := get_time()) < deadline:
        if is_truncating:
            os.ftruncate(descriptor, 0)
        else:
            os.write(descriptor, bytes(100))
        durations.append(get_time() - start_time)
        if is_truncating:
            time.sleep(0.1)
    os.close(descriptor)
    return durations


def main() -> int:
    with Cluster(3, arguments=["--network-rtt", "1ms"]) as cluster, multiprocessing.Pool(4) as pool:
        arguments = [(cluster.get_path(node, "log"), node == 2) for node in (0, 1, 1, 2)]
        results = pool.starmap_async(measure_calls, arguments, 1).get(90)
    stall_counts = [sum(duration > STALL_DURATION for duration in result) for result in results]
    print(f"call_counts={list(map(len, results))} max_duration={max(map(max, results)):.2f} s")
    print(f"stalls per process: expected at most {MAX_STALL_COUNT}, actual {stall_counts}")
    return int(max(stall_counts) > MAX_STALL_COUNT)


if __name__ == "__main__":
    exit_with_verdict(main)
