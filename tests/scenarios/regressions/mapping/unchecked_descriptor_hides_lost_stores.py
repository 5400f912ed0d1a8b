"""A job that gets no error and no signal has durable stores, or the readers of its file get EIO.

Node 1 loses its disk path and is evicted. The job stores, calls munmap and exits with status 0.
- `read_only` and `path_only` keep only a descriptor with O_RDONLY or O_PATH.
- `close_range`, `dup2` and `execve` end the O_RDWR descriptor with a call that reports no error.
Each runs in its own eviction, since one job in munmap can mark all files. Further arguments select
the variants. --control omits the evictions.
"""

import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, write_file
from regressions.mapping.exit_hides_lost_stores import classify_result, start_process
from shared_mapping import libc, map_file, unmap_file
from uncommitted_changes import evict_node

DATA = b"x" * 16 * KIB
OPEN_FLAGS = {"read_only": os.O_RDONLY, "path_only": os.O_PATH}
VARIANTS = [*OPEN_FLAGS, "close_range", "dup2", "execve"]


def run_job(path: str, connection: Connection) -> None:
    variant = os.path.basename(path)
    descriptor = os.open(path, os.O_RDWR)
    mapping = map_file(descriptor, len(DATA))
    if variant in OPEN_FLAGS:
        os.open(path, OPEN_FLAGS[variant])
    if variant not in ("close_range", "dup2", "execve"):
        os.close(descriptor)
    assert mapping.raw != DATA, "the stores would change nothing"
    connection.send("loaded")
    connection.recv()
    mapping[:] = DATA
    unmap_file(mapping)
    if variant == "close_range":
        assert libc.close_range(descriptor, descriptor, 0) == 0, "close_range failed"
    elif variant == "dup2":
        os.dup2(0, descriptor)
    elif variant == "execve":
        os.execv("/bin/true", ["true"])
    os._exit(0)


def run_variant(cluster: ControlledCluster, name: str) -> str:
    write_file(cluster.get_path(1, name), bytes(len(DATA)))
    job, connection = start_process(run_job, cluster.get_path(1, name))
    if "--control" in sys.argv:
        connection.send("store")
    else:
        cluster.control_node(1, "disconnect-disk")
        connection.send("store")
        evict_node(cluster, 1)
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        os.listdir(cluster.get_path(1))  # Returns once the node has recorded its losses.
        job.join(30)
        time.sleep(2)
    return classify_result(job, cluster.get_path(0, name))


def main() -> int:
    names = [name for name in VARIANTS if name in sys.argv] or VARIANTS
    with ControlledCluster(3) as cluster:
        actual = {name: run_variant(cluster, name) for name in names}
    print(f"results of the jobs: expected=none lost {actual=}")
    return int("lost" in actual.values())


if __name__ == "__main__":
    exit_with_verdict(main)
