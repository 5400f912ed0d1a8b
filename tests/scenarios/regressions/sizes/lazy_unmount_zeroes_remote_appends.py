"""After `umount -l`, stores to a mapped header keep another node's fsynced records.

Node 1 shrinks each log to its header, appends, and reads back. --control omits the unmount.
"""

import mmap
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, get_time, write_file

IS_CONTROL = "--control" in sys.argv
HEADER_SIZE, RECORD, FILE_COUNT, DURATION_S = 8, b"frame finished.\n", 6, 45


def update_header(path: str, deadline: float) -> None:
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), HEADER_SIZE) as header:
        while get_time() < deadline:
            header[0] ^= 1
            time.sleep(0.0005)


def count_damaged_rounds(path: str, deadline: float) -> int:
    damaged_count = 0
    with open(path, "a+b", buffering=0) as log:
        while get_time() < deadline:
            log.truncate(HEADER_SIZE)
            log.write(RECORD)
            log.write(RECORD)
            os.fsync(log.fileno())
            time.sleep(random.uniform(0.002, 0.02))
            damaged_count += os.pread(log.fileno(), 1000, HEADER_SIZE) != 2 * RECORD
    return damaged_count


def main() -> int:
    with Cluster(2) as cluster, ProcessPoolExecutor(2 * FILE_COUNT) as executor:
        deadline, mappers, appenders = get_time() + DURATION_S, [], []
        for index in range(FILE_COUNT):
            paths = [cluster.get_path(node, f"log-{index}") for node in (0, 1)]
            write_file(paths[0], bytes(HEADER_SIZE))
            mappers.append(executor.submit(update_header, paths[0], deadline))
            appenders.append(executor.submit(count_damaged_rounds, paths[1], deadline))
        time.sleep(3)  # The mappers open their files.
        if not IS_CONTROL:
            subprocess.run(["umount", "--lazy", cluster.get_path(0)], check=True)
        for mapper in mappers:
            mapper.result()
        damaged_count = sum(appender.result() for appender in appenders)
    print(f"damaged rounds: expected 0, actual {damaged_count}")
    return int(damaged_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
