"""On a soft mount, a job that exits with status 0 has its stores, or its readers get EIO.

Node 1 loses its disk path for longer than the timeout, and is evicted. A job there exits with an
open descriptor. Its file is read on node 0 if it has ended before the rejoin, and again after the
rejoin. --control mounts with `hard`.
"""

import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, classify_result, start_process
from shared_mapping import map_file
from uncommitted_changes import evict_node

OUTAGE_DURATION = 36
RIGHT_RESULTS = {"durable", "signaled", "EIO"}


def run_job(path: str, connection: Connection) -> None:
    mapping = map_file(os.open(path, os.O_RDWR), len(DATA))
    assert mapping.raw != DATA, "the stores would change nothing"
    connection.send("loaded")
    connection.recv()
    mapping[:] = DATA
    os._exit(0)


def main() -> int:
    mode = "hard" if "--control" in sys.argv else "soft"
    with ControlledCluster(3, arguments=["-o", mode]) as cluster:
        write_file(cluster.get_path(1, "frame"), bytes(len(DATA)))
        job, connection = start_process(run_job, cluster.get_path(1, "frame"))
        cluster.control_node(1, "disconnect-disk")
        connection.send("store")
        evict_node(cluster, 1)
        time.sleep(OUTAGE_DURATION)
        path = cluster.get_path(0, "frame")
        actual = ["waiting" if job.is_alive() else classify_result(job, path)]
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        actual.append(classify_result(job, path))
    print(f"results before and after the rejoin: expected={RIGHT_RESULTS} {actual=}")
    return int(actual[0] not in {"waiting", *RIGHT_RESULTS} or actual[1] not in RIGHT_RESULTS)


if __name__ == "__main__":
    exit_with_verdict(main)
