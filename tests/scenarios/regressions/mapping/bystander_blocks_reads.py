"""A reader that cannot have stored does not make a file unreadable.

A job on node 1 loses stores in an eviction, gets EIO from close, and writes the data again with
write and close. A reader that had the file open with O_RDONLY, and never mapped it, then exits
with status 0. --control kills the reader instead.
"""

import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, classify_result, start_process
from shared_mapping import map_file, unmap_file
from uncommitted_changes import evict_node, get_error


def run_job(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_RDWR)
    mapping = map_file(descriptor, len(DATA))
    assert mapping.raw != DATA, "the stores would change nothing"
    connection.send("loaded")
    connection.recv()
    mapping[:] = DATA
    connection.send("stored")
    connection.recv()
    unmap_file(mapping)
    print("error of close:", get_error(os.close, descriptor))
    with open(path, "r+b") as file:
        file.write(DATA)
    os._exit(0)


def run_reader(path: str, connection: Connection) -> None:
    os.open(path, os.O_RDONLY)
    connection.send("opened")
    connection.recv()
    os._exit(0)


def main() -> int:
    with ControlledCluster(3) as cluster:
        path = cluster.get_path(1, "file")
        write_file(path, bytes(len(DATA)))
        reader, reader_connection = start_process(run_reader, path)
        job, connection = start_process(run_job, path)
        cluster.control_node(1, "disconnect-disk")
        connection.send("store")
        connection.recv()
        evict_node(cluster, 1)
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        time.sleep(3)  # The scans of /proc end.
        connection.send("unmap")
        before = classify_result(job, cluster.get_path(0, "file"))
        if "--control" in sys.argv:
            reader.kill()
        else:
            reader_connection.send("exit")
        reader.join()
        time.sleep(1)
        after = classify_result(job, cluster.get_path(0, "file"))
    print(f"file around the exit of the reader: expected durable, actual {before=} {after=}")
    return 2 if before != "durable" else int(after != "durable")


if __name__ == "__main__":
    exit_with_verdict(main)
