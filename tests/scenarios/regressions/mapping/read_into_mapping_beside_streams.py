"""A pread into a shared mapping keeps its data while other processes stream a file.

A process of node 0 reads 512 KiB from one file into a shared mapping of another file on the same
mount, and compares the mapping with the source. Node 1 calls stat on the mapped file meanwhile.
Three unrelated processes of node 0 read a third file sequentially. The control omits those three.
"""

import mmap
import multiprocessing
import os
import random
import sys
import time
from multiprocessing.synchronize import Event

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict, read_file, write_file

READ_SIZE, CHUNK_COUNT, STREAM_COUNT, DURATION, STAT_INTERVAL = 512 * KIB, 7, 3, 60, 0.01


def poll_attributes(path: str, stop_event: Event) -> None:
    while not stop_event.wait(random.uniform(0, 2 * STAT_INTERVAL)):
        os.stat(path)


def stream_file(path: str, stop_event: Event) -> None:
    buffer = bytearray(MIB)
    with open(path, "rb", buffering=0) as file:
        while not stop_event.is_set():
            if file.readinto(buffer) == 0:
                file.seek(0)


def count_wrong_reads(cluster: Cluster) -> tuple[int, int]:
    read_count = wrong_count = 0
    deadline = time.monotonic() + DURATION
    with (
        open(cluster.get_path(0, "input"), "rb") as source,
        open(cluster.get_path(0, "output"), "r+b") as target,
    ):
        with mmap.mmap(target.fileno(), READ_SIZE) as mapping:
            while time.monotonic() < deadline and wrong_count < 3:
                index = read_count % CHUNK_COUNT
                if os.preadv(source.fileno(), [mapping], index * READ_SIZE) != READ_SIZE:
                    raise RuntimeError(f"preadv returned less than size={READ_SIZE}")
                read_count += 1
                if mapping[:] != bytes([index + 1]) * READ_SIZE:
                    mapping.flush()
                    durable_data = read_file(cluster.get_path(1, "output"))
                    print(
                        f"read={read_count}: after msync, node 1 reads "
                        f"{READ_SIZE - durable_data.count(index + 1)} stale bytes",
                        flush=True,
                    )
                    wrong_count += 1
    return wrong_count, read_count


def run_test(is_control: bool) -> tuple[int, int]:
    with Cluster(2) as cluster:
        chunks = [bytes([index + 1]) * READ_SIZE for index in range(CHUNK_COUNT)]
        write_file(cluster.get_path(0, "input"), b"".join(chunks))
        write_file(cluster.get_path(0, "output"), bytes(READ_SIZE))
        write_file(cluster.get_path(0, "texture"), os.urandom(32 * MIB))
        stop_event = multiprocessing.Event()
        jobs = [(poll_attributes, cluster.get_path(1, "output"))]
        jobs += [(stream_file, cluster.get_path(0, "texture"))] * (
            0 if is_control else STREAM_COUNT
        )
        processes = [
            multiprocessing.Process(target=function, args=(path, stop_event), daemon=True)
            for function, path in jobs
        ]
        for process in processes:
            process.start()
        try:
            return count_wrong_reads(cluster)
        finally:
            stop_event.set()
            for process in processes:
                process.join(30)


def main() -> int:
    wrong_count, read_count = run_test("--control" in sys.argv)
    print(
        "successful reads whose data is missing from the mapping: expected=0 "
        f"actual={wrong_count} of {read_count}"
    )
    return int(wrong_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
