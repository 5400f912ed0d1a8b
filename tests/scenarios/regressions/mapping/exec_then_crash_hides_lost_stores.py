"""A job that ends with status 0 on an evicted node has its stores, or its readers get EIO.

Node 1 loses its disk path and is evicted. A job there that has stored to a mapping ends: `exec`
calls execve, which closes its descriptor, and `exit` exits. The daemon crashes before the rejoin.
--control omits the crash.
"""

import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, classify_result, start_process
from shared_mapping import map_file
from uncommitted_changes import evict_node


def run_job(path: str, connection: Connection) -> None:
    mapping = map_file(os.open(path, os.O_RDWR), len(DATA))
    assert mapping.raw != DATA, "the stores would change nothing"
    connection.send("loaded")
    connection.recv()
    mapping[:] = DATA
    connection.recv()
    if path.endswith("exec"):
        os.execv("/bin/true", ["true"])
    os._exit(0)


def main() -> int:
    names = ("exec", "exit")
    with ControlledCluster(3) as cluster:
        for name in names:
            write_file(cluster.get_path(1, name), bytes(len(DATA)))
        jobs = {name: start_process(run_job, cluster.get_path(1, name)) for name in names}
        cluster.control_node(1, "disconnect-disk")
        for _, connection in jobs.values():
            connection.send("store")
        time.sleep(5)  # The lease expires.
        evict_node(cluster, 1)
        time.sleep(2)
        for _, connection in jobs.values():
            connection.send("end")
        time.sleep(4)
        print("exit codes before the rejoin:", [job.exitcode for job, _ in jobs.values()])
        if "--control" not in sys.argv:
            cluster.control_node(1, "crash")
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        os.listdir(cluster.get_path(1))  # Returns once the node has recorded its losses.
        time.sleep(2)
        actual = {name: classify_result(jobs[name][0], cluster.get_path(0, name)) for name in names}
    print(f"results of the jobs: expected=none lost {actual=}")
    return int("lost" in actual.values())


if __name__ == "__main__":
    exit_with_verdict(main)
