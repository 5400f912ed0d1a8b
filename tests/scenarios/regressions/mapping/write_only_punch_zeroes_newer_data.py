"""A hole punch through an O_WRONLY descriptor leaves no zeros over newer data in the page cache.

A job with a low priority punches part of a page on node 1. Once node 0 reads the hole, it writes
new data there, and another process of node 1 loads that through a read-only mapping. After the
punch has returned, the mapping must agree with read.
--store opens that mapping with O_RDWR during the punch, and stores beside the hole.
--control punches through an O_RDWR descriptor.
"""

import ctypes
import mmap
import multiprocessing
import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file, write_file

FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2
FILE_SIZE, HOLE_SIZE, MAX_ROUND_COUNT, DURATION = 4096, 100, 50, 60
OLD_DATA, NEW_DATA = b"o" * FILE_SIZE, b"n" * HOLE_SIZE


def occupy_cpu(cpu: int) -> None:
    os.sched_setaffinity(0, {cpu})
    while True:
        pass


def punch_holes(cpu: int, connection: Connection) -> None:
    fallocate = ctypes.CDLL(None).fallocate
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True:
        flags = os.O_RDWR if "--control" in sys.argv else os.O_WRONLY
        descriptor = os.open(connection.recv(), flags)
        mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
        # The scheduler then delays the return from fallocate.
        end_time = time.thread_time() + 0.0005
        while time.thread_time() < end_time:
            pass
        result = fallocate(descriptor, mode, ctypes.c_long(0), ctypes.c_long(HOLE_SIZE))
        os.close(descriptor)
        connection.send(result)


def count_wrong_bytes(cluster: Cluster, name: str, connection: Connection) -> tuple[int, int]:
    """Returns the number of zeros in the mapping of node 1, and in a read of node 0."""
    has_store = "--store" in sys.argv
    write_file(cluster.get_path(0, name), OLD_DATA)
    connection.send(cluster.get_path(1, name))
    while read_file(cluster.get_path(0, name)) == OLD_DATA:
        time.sleep(0.001)
    write_file(cluster.get_path(0, name), NEW_DATA, "r+b")
    access = mmap.ACCESS_WRITE if has_store else mmap.ACCESS_READ
    with (
        open(cluster.get_path(1, name), "r+b" if has_store else "rb") as file,
        mmap.mmap(file.fileno(), FILE_SIZE, access=access) as mapping,
    ):
        mapping[:]
        assert connection.recv() == 0, "fallocate failed"
        time.sleep(0.2)
        zero_count = mapping[:].count(0)
        if has_store:
            mapping[FILE_SIZE - 1] = ord("s")
            mapping.flush()
    return zero_count, read_file(cluster.get_path(0, name)).count(0)


def main() -> int:
    cpu = min(os.sched_getaffinity(0))
    connection, job_connection = multiprocessing.Pipe()
    with Cluster(2) as cluster:
        jobs = [
            multiprocessing.Process(target=occupy_cpu, args=(cpu,), daemon=True),
            multiprocessing.Process(target=punch_holes, args=(cpu, job_connection), daemon=True),
        ]
        for job in jobs:
            job.start()
        counts, round_count, deadline = (0, 0), 0, get_time() + DURATION
        while not any(counts) and round_count < MAX_ROUND_COUNT and get_time() < deadline:
            round_count += 1
            counts = count_wrong_bytes(cluster, f"file{round_count}", connection)
        for job in jobs:
            job.kill()
            job.join()
    print(f"zeros in (mapping, read) of round {round_count}: expected=(0, 0) actual={counts}")
    return int(any(counts))


if __name__ == "__main__":
    exit_with_verdict(main)
