"""After an upgrade and a crash of the daemon, a job with lost stores or its readers get an error.

The jobs on node 1 store, and the node loses its disk path and is evicted. It rejoins, is
upgraded and crashes while they are idle. Then each calls munmap and exits with status 0:
- `read_only` has kept only a descriptor with O_RDONLY.
- `close_range` and `dup2` end the O_RDWR descriptor with a call that reports no error.
--control omits the upgrade and the crash.
"""

import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, run_rollfs, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, classify_result, start_process
from shared_mapping import libc, map_file, unmap_file
from uncommitted_changes import evict_node

VARIANTS = ["read_only", "close_range", "dup2"]


def run_job(path: str, connection: Connection) -> None:
    variant = os.path.basename(path)
    descriptor = os.open(path, os.O_RDWR)
    mapping = map_file(descriptor, len(DATA))
    if variant == "read_only":
        os.open(path, os.O_RDONLY)
        os.close(descriptor)
    assert mapping.raw != DATA, "the stores would change nothing"
    connection.send("loaded")
    connection.recv()
    mapping[:] = DATA
    connection.send("stored")
    connection.recv()
    unmap_file(mapping)
    if variant == "close_range":
        assert libc.close_range(descriptor, descriptor, 0) == 0, "close_range failed"
    elif variant == "dup2":
        os.dup2(0, descriptor)
    time.sleep(0.5)
    os._exit(0)


def main() -> int:
    with ControlledCluster(3) as cluster:
        for name in VARIANTS:
            write_file(cluster.get_path(1, name), bytes(len(DATA)))
        jobs = {name: start_process(run_job, cluster.get_path(1, name)) for name in VARIANTS}
        cluster.control_node(1, "disconnect-disk")
        for _, connection in jobs.values():
            connection.send("store")
            connection.recv()
        evict_node(cluster, 1)
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        time.sleep(3)  # The scans of /proc end.
        if "--control" not in sys.argv:
            run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", BINARY)
            cluster.control_node(1, "crash")
            cluster.wait_until_healthy()
        actual = {}
        for name, (job, connection) in jobs.items():
            if job.is_alive():
                connection.send("unmap")
            actual[name] = classify_result(job, cluster.get_path(0, name))
    print(f"results of the jobs: expected=none lost {actual=}")
    return int("lost" in actual.values())


if __name__ == "__main__":
    exit_with_verdict(main)
