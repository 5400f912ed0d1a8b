"""Stores that a crash of the daemon loses make msync, fsync or close fail.

Node 1 loses its disk path. A job there stores to its mappings, while another process keeps closing
duplicates of its own descriptor of each file. The daemon crashes, and the node rejoins. Each job
then calls msync, fsync and close. --control omits the closes.
"""

import contextlib
import os
import sys
import time
from collections import Counter
from multiprocessing.connection import Connection

from fault_cluster import KIB, MIB, ControlledCluster, exit_with_verdict, read_file, write_file
from regressions.mapping.exit_hides_lost_stores import TIMEOUT, start_process
from shared_mapping import libc, map_file
from uncommitted_changes import evict_node, get_error

SIZES = (16 * KIB, MIB, 6 * MIB) * 10
MS_SYNC = 4


def run_job(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_RDWR)
    mapping = map_file(descriptor, os.fstat(descriptor).st_size)
    assert b"x" not in mapping.raw, "the stores would change nothing"
    connection.send("loaded")
    time.sleep(connection.recv())
    libc.memset(mapping, ord("x"), len(mapping))
    connection.recv()
    has_failed = libc.msync(mapping, len(mapping), MS_SYNC) != 0
    os._exit(has_failed or get_error(os.fsync, descriptor) or get_error(os.close, descriptor))


def repeat_close(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_RDWR)
    connection.send("opened")
    connection.recv()
    while not connection.poll(0.05):
        with contextlib.suppress(OSError):
            if "--control" not in sys.argv:
                os.close(os.dup(descriptor))


def main() -> int:
    names = [f"frame{index}" for index in range(len(SIZES))]
    with ControlledCluster(3) as cluster:
        for name, size in zip(names, SIZES, strict=True):
            write_file(cluster.get_path(1, name), bytes(size))
        holders = [start_process(repeat_close, cluster.get_path(1, name)) for name in names]
        jobs = [start_process(run_job, cluster.get_path(1, name)) for name in names]
        cluster.control_node(1, "disconnect-disk")
        for index, ((_, holder), (_, job)) in enumerate(zip(holders, jobs, strict=True)):
            holder.send("close")
            job.send(1 + index // 10 * 0.6)
        time.sleep(6)
        cluster.control_node(1, "crash")
        evict_node(cluster, 1)
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        time.sleep(3)  # The scans of /proc end.
        actual = []
        for name, (job, connection) in zip(names, jobs, strict=True):
            if job.is_alive():
                connection.send("msync")
            job.join(TIMEOUT)
            if job.exitcode != 0:
                actual.append("failed")
            else:
                actual.append("lost" if 0 in read_file(cluster.get_path(0, name)) else "durable")
        for holder, _ in holders:
            holder.kill()
            holder.join()
    print(f"results of the jobs: expected=none lost actual={Counter(actual)}")
    return int("lost" in actual)


if __name__ == "__main__":
    exit_with_verdict(main)
