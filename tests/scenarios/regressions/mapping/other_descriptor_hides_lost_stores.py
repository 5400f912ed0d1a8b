"""A job with only another kind of descriptor gets an error or a signal, or its readers get EIO.

Each job on node 1 maps a file, and replaces its O_RDWR descriptor by one with O_RDONLY, O_WRONLY or
O_PATH. Another process has the files open with O_RDWR. The jobs store, and the node loses its disk
path and is evicted. After the rejoin, each calls munmap, works for 0.5 s and exits with status 0.
--control omits the eviction.
"""

import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from regressions.mapping.exit_hides_lost_stores import (
    DATA,
    classify_result,
    hold_descriptors,
    start_process,
)
from shared_mapping import map_file, unmap_file
from uncommitted_changes import evict_node

OPEN_FLAGS = {"read_only": os.O_RDONLY, "write_only": os.O_WRONLY, "path_only": os.O_PATH}
HAS_FAULT = "--control" not in sys.argv


def run_job(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_RDWR)
    mapping = map_file(descriptor, len(DATA))
    os.open(path, OPEN_FLAGS[os.path.basename(path)])
    os.close(descriptor)
    assert mapping.raw != DATA, "the stores would change nothing"
    connection.send("loaded")
    connection.recv()
    mapping[:] = DATA
    connection.send("stored")
    connection.recv()
    unmap_file(mapping)
    time.sleep(0.5)
    os._exit(0)


def main() -> int:
    with ControlledCluster(3) as cluster:
        paths = [cluster.get_path(1, name) for name in OPEN_FLAGS]
        for path in paths:
            write_file(path, bytes(len(DATA)))
        holder, _ = start_process(hold_descriptors, paths)
        jobs = {name: start_process(run_job, cluster.get_path(1, name)) for name in OPEN_FLAGS}
        if HAS_FAULT:
            cluster.control_node(1, "disconnect-disk")
        for _, connection in jobs.values():
            connection.send("store")
            connection.recv()
        if HAS_FAULT:
            evict_node(cluster, 1)
            cluster.control_node(1, "reconnect-disk")
            cluster.wait_until_healthy()
            time.sleep(3)  # The scans of /proc end.
        holder.kill()
        holder.join()
        actual = {}
        for name, (job, connection) in jobs.items():
            if job.is_alive():
                connection.send("unmap")
            actual[name] = classify_result(job, cluster.get_path(0, name))
    print(f"results of the jobs: expected=none lost {actual=}")
    return int("lost" in actual.values())


if __name__ == "__main__":
    exit_with_verdict(main)
