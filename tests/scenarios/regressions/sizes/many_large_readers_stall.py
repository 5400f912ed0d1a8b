"""140 processes read a file of 4 MiB beside one writer on their node, without stalls or torn reads.

--control uses 32 readers.
"""

import multiprocessing
import os
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, write_file

SIZE, DURATION_S, MAX_LATENCY_S = 4 * MIB, 8, 5
READER_COUNT = 32 if "--control" in sys.argv else 140


def repeat_call(path: str, is_writer: bool, start_time: float) -> tuple[int, int, float]:
    """Returns the number of calls, the number of torn reads and the longest latency."""
    descriptor, buffer = os.open(path, os.O_RDWR if is_writer else os.O_RDONLY), bytearray(SIZE)
    call_count, torn_count, max_latency = 0, 0, 0.0
    time.sleep(max(0.0, start_time - get_time()))
    while (call_time := get_time()) < start_time + DURATION_S:
        call_count += 1
        if is_writer:
            os.pwrite(descriptor, bytes([call_count % 256]) * SIZE, 0)
        else:
            os.preadv(descriptor, [buffer], 0)
            torn_count += buffer[0] != buffer[-1]
        max_latency = max(max_latency, get_time() - call_time)
        time.sleep(0.01)
    return call_count, torn_count, max_latency


def main() -> int:
    with Cluster(2) as cluster, multiprocessing.Pool(READER_COUNT + 1) as pool:
        path = cluster.get_path(0, "file")
        write_file(path, bytes(SIZE))
        start_time = get_time() + 1
        jobs = [(path, index == READER_COUNT, start_time) for index in range(READER_COUNT + 1)]
        call_counts, torn_counts, latencies = zip(*pool.starmap(repeat_call, jobs, 1), strict=True)
    print(f"calls={sum(call_counts)} torn reads: expected 0, actual {sum(torn_counts)}")
    print(f"longest call: expected<{MAX_LATENCY_S} actual={max(latencies):.2f}")
    return int(any(torn_counts) or max(latencies) >= MAX_LATENCY_S)


if __name__ == "__main__":
    exit_with_verdict(main)
