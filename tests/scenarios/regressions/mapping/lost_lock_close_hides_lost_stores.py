"""A job with a file lock that ends its descriptor without close does not hide its lost stores.

Each job stores to a mapping of the file that it has locked, and its node is evicted. It then ends
its descriptor with the call in the file's name, and exits with status 0. --control omits the lock.
"""

import fcntl
import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from node_log import wait_for_log_line
from regressions.mapping.exit_hides_lost_stores import DATA, classify_result, start_process
from shared_mapping import libc, map_file, unmap_file
from uncommitted_changes import evict_node

VARIANTS = ("execve", "close_range", "dup2")


def run_job(path: str, connection: Connection) -> None:
    variant = os.path.basename(path)
    descriptor = os.open(path, os.O_RDWR)
    if "--control" not in sys.argv:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    mapping = map_file(descriptor, len(DATA))
    assert mapping.raw != DATA, "the stores would change nothing"
    connection.send("loaded")
    connection.recv()
    mapping[:] = DATA
    connection.recv()
    if variant == "execve":
        os.execv("/bin/true", ["true"])
    unmap_file(mapping)
    if variant == "close_range":
        assert libc.close_range(descriptor, descriptor, 0) == 0, "close_range failed"
    else:
        os.dup2(0, descriptor)
    os._exit(0)


def main() -> int:
    with ControlledCluster(3) as cluster:
        jobs = {}
        for name in VARIANTS:
            write_file(cluster.get_path(1, name), bytes(len(DATA)))
            jobs[name] = start_process(run_job, cluster.get_path(1, name))
        cluster.control_node(1, "disconnect-disk")
        for _, connection in jobs.values():
            connection.send("store")
        evict_node(cluster, 1)
        wait_for_log_line(cluster, 1, b"are lost")
        time.sleep(2)
        for _, connection in jobs.values():
            connection.send("end")
        time.sleep(4)
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        os.listdir(cluster.get_path(1))  # Returns once the node has recorded its losses.
        time.sleep(10)
        actual = {
            name: classify_result(job, cluster.get_path(0, name)) for name, (job, _) in jobs.items()
        }
    print(f"results after the rejoin: expected=none lost {actual=}")
    return int("lost" in actual.values())


if __name__ == "__main__":
    exit_with_verdict(main)
