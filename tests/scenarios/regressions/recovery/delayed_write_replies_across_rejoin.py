"""Writes whose replies are delayed by a flood succeed and keep their data across an eviction."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, read_file, run_rollfs

WRITER_COUNT = 200
RECORDS = [bytes([index]) * 800 * KIB for index in range(3)]


def main() -> int:
    is_stopping = threading.Event()

    def overwrite_file(index: int) -> bool:
        path = cluster.get_path(1, str(index))
        file = os.open(path, os.O_WRONLY)
        count, sizes = 0, set()
        while not sizes or not is_stopping.is_set():
            record = RECORDS[count % len(RECORDS)]
            sizes.add(os.pwrite(file, record, 0))
            count += 1
        os.close(file)
        return sizes == {len(record)} and read_file(path) == record

    with ControlledCluster(2, "1T") as cluster, ThreadPoolExecutor(WRITER_COUNT) as pool:
        for index in range(WRITER_COUNT):
            os.mknod(cluster.get_path(1, str(index)))
        results = pool.map(overwrite_file, range(WRITER_COUNT))
        time.sleep(1)
        try:
            cluster.controller.apply(run_rollfs, ("node", "evict", cluster.get_path(0), "node-1"))
        finally:
            is_stopping.set()
        wrong_count = list(results).count(False)
    print(f"files with a short write or old data: expected 0, actual {wrong_count}")
    return int(wrong_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
