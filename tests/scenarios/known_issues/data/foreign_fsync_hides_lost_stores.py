"""The fsync of another job does not hide a loss of stores from the readers of the file.

A job on node 1 stores to a shared mapping, and the daemon crashes. After the rejoin, a second job
there opens the file for writing and calls fsync. The first job then exits with status 0, without
checking a result. Node 0 must read the stores or get EIO. --control omits the fsync.
"""

import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, classify_result, start_process
from shared_mapping import map_file
from uncommitted_changes import get_error


def store_and_exit(path: str, connection: Connection) -> None:
    mapping = map_file(os.open(path, os.O_RDWR), len(DATA))
    mapping[:] = DATA
    connection.send("stored")
    connection.recv()
    os._exit(0)


def main() -> int:
    with ControlledCluster(2) as cluster:
        path = cluster.get_path(1, "table")
        write_file(path, bytes(len(DATA)))
        job, connection = start_process(store_and_exit, path)
        cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        time.sleep(3)  # The scans of /proc end.
        if "--control" not in sys.argv:
            error = get_error(write_file, path, b"", "ab")
            print(f"error of the second job: {error}")
        if job.is_alive():
            connection.send("exit")
        actual = classify_result(job, cluster.get_path(0, "table"))
    print(f"result of the first job: expected=durable, signaled or EIO {actual=}")
    return int(actual == "lost")


if __name__ == "__main__":
    exit_with_verdict(main)
