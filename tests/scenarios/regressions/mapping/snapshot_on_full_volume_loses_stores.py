"""On a full volume with a snapshot, each executed store to a shared mapping is kept.

A job loads all pages of a mapped file that is in a snapshot. Another job fills the volume. The
first one then stores to each page and calls msync. SIGBUS before a store is acceptable.
--late-snapshot creates the snapshot after the loads, and --control creates none.
"""

import contextlib
import ctypes
import mmap
import multiprocessing
import os
import sys
from multiprocessing.connection import Connection

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

SIZE = 32 * MIB


def store_pages(path: str, connection: Connection, store_count: ctypes.c_int) -> None:
    mapping = mmap.mmap(os.open(path, os.O_RDWR), SIZE)
    connection.send(len(mapping[:: mmap.PAGESIZE]))
    connection.recv()
    for offset in range(0, SIZE, mmap.PAGESIZE):
        mapping[offset] = ord("n")
        store_count.value += 1
    try:
        mapping.flush()
    except OSError as error:
        print(f"msync: {error}")


def main() -> int:
    with Cluster(1, "128M") as cluster:
        path = cluster.get_path(0, "table")
        write_file(path, b"o" * SIZE)
        if "--control" not in sys.argv and "--late-snapshot" not in sys.argv:
            run_rollfs("snapshot", "create", cluster.get_path(0), "monday")
        connection, job_connection = multiprocessing.Pipe()
        store_count = multiprocessing.RawValue("i")
        job = multiprocessing.Process(target=store_pages, args=(path, job_connection, store_count))
        job.start()
        assert connection.poll(60), "the job has not loaded its pages"
        if "--late-snapshot" in sys.argv:
            run_rollfs("snapshot", "create", cluster.get_path(0), "monday")
        with contextlib.suppress(OSError), open(cluster.get_path(0, "filler"), "wb", 0) as filler:
            while True:
                filler.write(b"f" * (MIB // 4))
        connection.send("store")
        job.join(100)
        if job.is_alive():
            job.kill()
            return 2
        kept_count = read_file(path).count(b"n")
    print(f"stores, status {job.exitcode}: expected={store_count.value} actual={kept_count}")
    return int(kept_count < store_count.value)


if __name__ == "__main__":
    exit_with_verdict(main)
