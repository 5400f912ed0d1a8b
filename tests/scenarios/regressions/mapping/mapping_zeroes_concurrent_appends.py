"""Appends stay intact while another node stores to the mapped header and touches the file.

Nodes 1 and 2 append records to a log with O_APPEND and fsync it. On node 0, one process increments
a counter in the mapped header of the log, and another touches the file as a heartbeat. Nothing on
node 0 writes beyond the header. The control omits the heartbeat.
"""

import mmap
import multiprocessing
import os
import sys
from collections.abc import Callable, Iterable
from multiprocessing.synchronize import Event

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file

HEADER_SIZE, RECORD, RECORD_COUNT, ROUND_COUNT = 8, b"frame finished.\n", 500, 8


def append_records(path: str) -> None:
    with open(path, "ab", buffering=0) as log:
        for _ in range(RECORD_COUNT):
            log.write(RECORD)
        os.fsync(log.fileno())


def update_header(path: str, stop_event: Event) -> None:
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), HEADER_SIZE) as header:
        while not stop_event.wait(0.0002):
            header[0] = (header[0] + 1) % 256


def touch_file(path: str, stop_event: Event) -> None:
    while not stop_event.wait(0.002):
        os.utime(path)


def start_process(function: Callable[..., object], *arguments: object) -> multiprocessing.Process:
    process = multiprocessing.Process(target=function, args=arguments, daemon=True)
    process.start()
    return process


def join_processes(processes: Iterable[multiprocessing.Process]) -> None:
    for process in processes:
        process.join(100)
        if process.exitcode != 0:
            raise RuntimeError(f"a worker has exitcode={process.exitcode}")


def count_zero_bytes(is_control: bool) -> int:
    with Cluster(3) as cluster:
        for index in range(ROUND_COUNT):
            paths = [cluster.get_path(node, f"log-{index}") for node in range(3)]
            write_file(paths[0], bytes(HEADER_SIZE))
            stop_event = multiprocessing.Event()
            functions = [update_header] if is_control else [update_header, touch_file]
            monitors = [start_process(function, paths[0], stop_event) for function in functions]
            join_processes([start_process(append_records, path) for path in paths[1:]])
            stop_event.set()
            join_processes(monitors)
            records = read_file(paths[1])[HEADER_SIZE:]
            print(
                f"round={index} appended_bytes={len(records)} zero_bytes={records.count(0)}",
                flush=True,
            )
            if records.count(0):
                return records.count(0)
    return 0


def main() -> int:
    zero_count = count_zero_bytes("--control" in sys.argv)
    print(f"fsynced bytes that were replaced by zeros: expected=0 actual={zero_count}")
    return int(zero_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
