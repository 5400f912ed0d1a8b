"""Without a lease, the exits of 200 jobs without descriptors wait for their uncommitted stores.

Each job stores to a file of its own, and exits 3 s after the lease has expired. The node is then
evicted, and the files of the ended jobs are read on node 0. --control runs 8 jobs.
"""

import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, classify_result, start_process
from shared_mapping import map_file
from uncommitted_changes import evict_node

JOB_COUNT = 8 if "--control" in sys.argv else 200
EXIT_DELAY = 6


def run_job(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_RDWR)
    mapping = map_file(descriptor, len(DATA))
    os.close(descriptor)
    assert mapping.raw != DATA, "the stores would change nothing"
    connection.send("loaded")
    connection.recv()
    mapping[:] = DATA
    time.sleep(EXIT_DELAY)
    os._exit(0)


def main() -> int:
    names = [f"frame{index}" for index in range(JOB_COUNT)]
    with ControlledCluster(3) as cluster:
        for name in names:
            write_file(cluster.get_path(1, name), bytes(len(DATA)))
        jobs = {name: start_process(run_job, cluster.get_path(1, name)) for name in names}
        cluster.control_node(1, "disconnect-disk")
        for _, connection in jobs.values():
            connection.send("store")
        time.sleep(EXIT_DELAY + 1)
        evict_node(cluster, 1)
        results = [
            classify_result(job, cluster.get_path(0, name))
            for name, (job, _) in jobs.items()
            if not job.is_alive()
        ]
        cluster.control_node(1, "reconnect-disk")
        for job, _ in jobs.values():
            job.join()
    print(f"lost files of {JOB_COUNT}: expected=0 actual={results.count('lost')}")
    return int("lost" in results)


if __name__ == "__main__":
    exit_with_verdict(main)
