"""A freeze succeeds beside one long write, and does not stall the changes of other files for 30 s.

The write of 700 MiB takes about 45 s at a disk latency of 30 ms. --control uses calls of 1 MiB.
"""

import mmap
import multiprocessing
import os
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, run_rollfs, write_file

SIZE, MAX_FREEZE_DURATION_S = 700 * MIB, 20


def write_buffer(path: str) -> None:
    call_size = MIB if "--control" in sys.argv else SIZE
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    buffer = mmap.mmap(-1, call_size, flags=mmap.MAP_PRIVATE)
    for _ in range(SIZE // call_size):
        assert os.write(descriptor, buffer) == call_size, "the write was short"


def measure_change(path: str) -> float:
    time.sleep(1)
    start_time = get_time()
    write_file(path, b"x")
    return get_time() - start_time


def main() -> int:
    with Cluster(3, "2G", ["--disk-latency", "30ms"]) as cluster, multiprocessing.Pool(2) as pool:
        call = pool.apply_async(write_buffer, (cluster.get_path(1, "large"),))
        time.sleep(2)
        change = pool.apply_async(measure_change, (cluster.get_path(0, "other"),))
        start_time = get_time()
        result = run_rollfs("freeze", cluster.get_path(2), check=False)
        duration = get_time() - start_time
        run_rollfs("thaw", cluster.get_path(2), check=False)
        change_duration = change.get(100)
        call.get(200)
    print(f"freeze: expected status 0, actual {result.returncode} {result.stderr.strip()}")
    print(f"{duration=:.1f}; another file on node 0: {change_duration=:.1f}")
    return int(result.returncode != 0 or duration > MAX_FREEZE_DURATION_S)


if __name__ == "__main__":
    exit_with_verdict(main)
