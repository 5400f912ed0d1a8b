"""Stores to a mapped header keep the record that another node appends right after a truncation.

Node 1 shrinks a log to its header, appends a record and reads it back. On node 0, one process
stores to the header, and others call stat and utime, whose replies can lower the cached size.
Both protocols are tested.
"""

import mmap
import multiprocessing
import os
import time
from collections.abc import Callable

from fault_cluster import Cluster, exit_with_verdict, get_time, write_file

HEADER_SIZE, RECORD, DURATION = 8, b"frame finished.\n", 10


def update_header(path: str) -> None:
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), HEADER_SIZE) as header:
        while True:
            header[0] ^= 1
            time.sleep(0.0002)


def repeat_call(path: str, function: Callable[[str], object]) -> None:
    while True:
        function(path)
        time.sleep(0.001)


def count_damaged_records(cluster: Cluster, name: str) -> int:
    path, damaged_count, round_count = cluster.get_path(0, name), 0, 0
    write_file(path, bytes(HEADER_SIZE))
    jobs = [(update_header, ()), (repeat_call, (os.stat,)), (repeat_call, (os.utime,))]
    workers = [
        multiprocessing.Process(target=function, args=(path, *arguments), daemon=True)
        for function, arguments in jobs
    ]
    for worker in workers:
        worker.start()
    deadline = get_time() + DURATION
    with open(cluster.get_path(1, name), "a+b", buffering=0) as log:
        while get_time() < deadline:
            log.truncate(HEADER_SIZE)
            log.write(RECORD)
            log.write(RECORD)
            time.sleep(0.005)
            damaged_count += os.pread(log.fileno(), 1000, HEADER_SIZE) != 2 * RECORD
            round_count += 1
    for worker in workers:
        assert worker.is_alive(), f"a worker has exitcode={worker.exitcode}"
        worker.kill()
        worker.join()
    print(f"damaged records of {name} in {round_count} rounds: expected 0, actual {damaged_count}")
    return damaged_count


def run_test() -> int:
    damaged_count = 0
    for protocol in ("1.4", "1.3"):
        with Cluster(2, arguments=["-o", f"max_protocol={protocol}"]) as cluster:
            damaged_count += count_damaged_records(cluster, f"log-{protocol}")
    return int(damaged_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
