"""A job does not survive a munmap that has lost its stores, if another process loaded the pages.

Its node loses the disk path just before the munmap, and is evicted. --control omits that process.
"""

import multiprocessing
import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import KIB, Cluster, exit_with_verdict, read_file, write_file
from node_log import wait_for_log_line
from shared_mapping import map_file, unmap_file

DATA, TIMEOUT = b"x" * 64 * KIB, 90


def run_job(path: str, connection: Connection) -> None:
    with open(path, "r+b") as file:
        mapping = map_file(file.fileno(), len(DATA))
    if "--control" not in sys.argv:
        read_end, write_end = os.pipe()
        if os.fork() == 0:
            os.write(write_end, mapping.raw[:1])
            time.sleep(30)
            os._exit(0)
        os.read(read_end, 1)
    mapping.raw = DATA
    connection.send("stored")
    connection.recv()
    unmap_file(mapping)


def main() -> int:
    with Cluster(3) as cluster:
        path = cluster.get_path(1, "frame")
        write_file(path, bytes(len(DATA)))
        connection, job_connection = multiprocessing.Pipe()
        job = multiprocessing.Process(target=run_job, args=(path, job_connection), daemon=True)
        job.start()
        assert connection.poll(TIMEOUT), "the job failed before its stores"
        cluster.control_node(1, "disconnect-disk")
        connection.send("resume")
        wait_for_log_line(cluster, 0, b"is recovered")
        cluster.control_node(1, "reconnect-disk")
        job.join(TIMEOUT)
        is_stored = read_file(cluster.get_path(0, "frame")) == DATA
    print(f"expected a failure or the stores, actual exit_status={job.exitcode} {is_stored=}")
    return int(not job.exitcode and not is_stored)


if __name__ == "__main__":
    exit_with_verdict(main)
