"""A live upgrade of a node that stores to a mapped header keeps another node's fsynced records.

Node 1 shrinks each log to its header, appends, and reads back. --control omits the upgrades.
"""

import mmap
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import BINARY, Cluster, exit_with_verdict, get_time, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv
HEADER_SIZE, RECORD, FILE_COUNT, DURATION_S = 8, b"frame finished.\n", 6, 15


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
            time.sleep(0.005)
            damaged_count += os.pread(log.fileno(), 1000, HEADER_SIZE) != 2 * RECORD
    return damaged_count


def main() -> int:
    with Cluster(2) as cluster, ProcessPoolExecutor(2 * FILE_COUNT) as executor:
        deadline, mappers, appenders, upgrade_count = get_time() + DURATION_S, [], [], 0
        for index in range(FILE_COUNT):
            paths = [cluster.get_path(node, f"log-{index}") for node in (0, 1)]
            write_file(paths[0], bytes(HEADER_SIZE))
            mappers.append(executor.submit(update_header, paths[0], deadline))
            appenders.append(executor.submit(count_damaged_rounds, paths[1], deadline))
        while not IS_CONTROL and get_time() < deadline:
            time.sleep(0.1)
            run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
            upgrade_count += 1
        for mapper in mappers:
            mapper.result()
        damaged_count = sum(appender.result() for appender in appenders)
    print(f"damaged rounds in {upgrade_count} upgrades: expected 0, actual {damaged_count}")
    return int(damaged_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
