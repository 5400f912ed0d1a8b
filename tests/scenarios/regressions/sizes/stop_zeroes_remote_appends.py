"""A clean stop of a node that stores to a mapped header keeps another node's fsynced records.

Node 1 shrinks each log to its header, appends, and reads back. --control omits the stops.
"""

import mmap
import multiprocessing
import os
import select
import signal
import sys
import time
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, get_time, write_file

IS_CONTROL = "--control" in sys.argv
HEADER_SIZE, RECORD, FILE_COUNT, DURATION_S = 8, b"frame finished.\n", 8, 45


def update_header(path: str) -> None:
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), HEADER_SIZE) as header:
        while True:  # Ends with SIGBUS when the node stops.
            header[0] ^= 1
            time.sleep(0.0005)


def list_damaged_records(path: str, deadline: float) -> list[bytes]:
    damaged_records = []
    with open(path, "a+b", buffering=0) as log:
        while get_time() < deadline:
            log.truncate(HEADER_SIZE)
            log.write(RECORD)
            log.write(RECORD)
            os.fsync(log.fileno())
            time.sleep(0.005)
            if (data := os.pread(log.fileno(), 1000, HEADER_SIZE)) != 2 * RECORD:
                damaged_records.append(data)
    return damaged_records


def restart_node(cluster: Cluster) -> None:
    descriptor = os.pidfd_open(cluster.wait_until_healthy()[0]["pid"])
    signal.pidfd_send_signal(descriptor, signal.SIGTERM)
    select.select([descriptor], [], [])
    os.close(descriptor)
    cluster.control_node(0, "stop", check=False)
    cluster.control_node(0, "start")


def main() -> int:
    names = [f"log-{index}" for index in range(FILE_COUNT)]
    with Cluster(2) as cluster, ProcessPoolExecutor(FILE_COUNT) as executor:
        deadline, appenders, round_count = get_time() + DURATION_S, [], 0
        for name in names:
            write_file(path := cluster.get_path(1, name), bytes(HEADER_SIZE))
            appenders.append(executor.submit(list_damaged_records, path, deadline))
        while get_time() < deadline:
            mappers = [
                multiprocessing.Process(target=update_header, args=(cluster.get_path(0, name),))
                for name in names
            ]
            for mapper in mappers:
                mapper.start()
            time.sleep(0.2)
            if not IS_CONTROL:
                restart_node(cluster)
            for mapper in mappers:
                mapper.kill()
                mapper.join()
            round_count += 1
        records = [record for appender in appenders for record in appender.result()]
    print(f"damaged records in {round_count} rounds: expected 0, actual {len(records)}")
    print(*records[:3], sep="\n")
    return int(bool(records))


if __name__ == "__main__":
    exit_with_verdict(main)
