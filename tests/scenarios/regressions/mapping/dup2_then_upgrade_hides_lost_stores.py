"""A job that ends its descriptor with dup2 after a loss of stores, or its readers, get an error.

The job on node 1 stores, and its daemon crashes. After the rejoin, the job calls dup2 and keeps its
mapping, so no RELEASE is sent. The node is upgraded, and the job unmaps and exits with status 0.
--control omits the upgrade.
"""

import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, run_rollfs, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, classify_result, start_process
from shared_mapping import map_file, unmap_file


def run_job(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_RDWR)
    mapping = map_file(descriptor, len(DATA))
    mapping[:] = DATA
    connection.send("stored")
    connection.recv()
    os.dup2(0, descriptor)
    connection.send("closed")
    connection.recv()
    unmap_file(mapping)
    time.sleep(0.5)
    os._exit(0)


def main() -> int:
    with ControlledCluster(2) as cluster:
        write_file(cluster.get_path(1, "file"), bytes(len(DATA)))
        job, connection = start_process(run_job, cluster.get_path(1, "file"))
        cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        time.sleep(3)  # The scans of /proc end.
        connection.send("close")
        connection.recv()
        if "--control" not in sys.argv:
            run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", BINARY)
        if job.is_alive():
            connection.send("unmap")
        actual = classify_result(job, cluster.get_path(0, "file"))
    print(f"result of the job: expected=not lost {actual=}")
    return int(actual == "lost")


if __name__ == "__main__":
    exit_with_verdict(main)
