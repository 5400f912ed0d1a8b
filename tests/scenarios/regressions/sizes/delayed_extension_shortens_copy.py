"""sendfile sees another node's returned write, also while a local extension has yet to return.

A job with a low priority appends to a file on node 1. Once node 0 sees the new size, it overwrites
the appended record and calls fsync. A process of node 1 that has the file open then copies it with
sendfile, which must include that record. --control waits for the append to return first.
"""

import multiprocessing
import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict, get_time, write_file

HEADER, RECORD_SIZE, MAX_ROUND_COUNT, DURATION = b"h" * 100, 8 * KIB, 100, 60
NEW_RECORD = b"n" * RECORD_SIZE


def occupy_cpu(cpu: int) -> None:
    os.sched_setaffinity(0, {cpu})
    while True:
        pass


def append_records(cpu: int, connection: Connection) -> None:
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True:
        descriptor = os.open(connection.recv(), os.O_WRONLY | os.O_APPEND)
        # The scheduler then delays the return from write.
        end_time = time.thread_time() + 0.0005
        while time.thread_time() < end_time:
            pass
        size = os.write(descriptor, b"a" * RECORD_SIZE)
        os.close(descriptor)
        connection.send(size)


def copy_file(descriptor: int) -> bytes:
    with open(os.memfd_create("copy"), "rb") as copy:
        size = 0
        while count := os.sendfile(copy.fileno(), descriptor, size, MIB):
            size += count
        return os.pread(copy.fileno(), size, 0)


def copy_after_overwrite(cluster: Cluster, name: str, connection: Connection) -> bytes:
    path = cluster.get_path(0, name)
    write_file(path, HEADER)
    with open(cluster.get_path(1, name), "rb") as reader, open(path, "r+b") as writer:
        connection.send(cluster.get_path(1, name))
        while os.stat(path).st_size == len(HEADER):
            time.sleep(0.001)
        os.pwrite(writer.fileno(), NEW_RECORD, len(HEADER))
        os.fsync(writer.fileno())
        if "--control" in sys.argv:
            connection.poll(None)
        data = copy_file(reader.fileno())
        assert connection.recv() == RECORD_SIZE, "the append was short"
    return data


def main() -> int:
    cpu = min(os.sched_getaffinity(0))
    connection, job_connection = multiprocessing.Pipe()
    with Cluster(2) as cluster:
        jobs = [
            multiprocessing.Process(target=occupy_cpu, args=(cpu,), daemon=True),
            multiprocessing.Process(target=append_records, args=(cpu, job_connection), daemon=True),
        ]
        for job in jobs:
            job.start()
        expected = actual = HEADER + NEW_RECORD
        round_count, deadline = 0, get_time() + DURATION
        while actual == expected and round_count < MAX_ROUND_COUNT and get_time() < deadline:
            round_count += 1
            actual = copy_after_overwrite(cluster, f"file{round_count}", connection)
        for job in jobs:
            job.kill()
            job.join()
    print(f"bytes copied in round {round_count}: expected={len(expected)} actual={len(actual)}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
