"""After a lease expiry, munmap does not return while the stores are not durable.

A job fills a mapping, and its node loses the disk path. The job calls munmap, and the node is then
killed. If the job has exited with status 0, another node must read its stores.
--control keeps the disk path.
"""

import multiprocessing
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import KIB, Cluster, exit_with_verdict, read_file, write_file
from shared_mapping import map_file, unmap_file

DATA = b"x" * 64 * KIB


def fill_mapping(path: str, connection: Connection) -> None:
    with open(path, "r+b") as file:
        mapping = map_file(file.fileno(), len(DATA))
    mapping[:] = DATA
    connection.send("stored")
    connection.recv()
    unmap_file(mapping)


def main() -> int:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(1, "output"), bytes(len(DATA)))
        connection, job_connection = multiprocessing.Pipe()
        job = multiprocessing.Process(
            target=fill_mapping, args=(cluster.get_path(1, "output"), job_connection), daemon=True
        )
        job.start()
        assert connection.poll(60), "the job failed before its stores"
        if "--control" not in sys.argv:
            cluster.control_node(1, "disconnect-disk")
        time.sleep(2.5)
        connection.send("unmap")
        job.join(10)
        exit_status = job.exitcode
        cluster.control_node(1, "kill")
        lost_size = read_file(cluster.get_path(0, "output")).count(0)
    print(f"bytes lost with exit_status={exit_status}: expected 0 for status 0, actual {lost_size}")
    return int(exit_status == 0 and lost_size > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
