"""A job that exits with status 0 has durable stores, or the readers of its file get EIO.

Node 1 loses its disk path and is evicted, and each job there exits without checking a result:
- `locked` has a byte-range lock and a descriptor.
- `second_descriptor` has a descriptor, and so has another process.
- `unmapped` has none, and calls munmap while another process has one.
In a second eviction, `mapped` has no descriptor and does not call munmap. Its file is read as soon
as it has exited. --control omits the evictions.
"""

import errno
import fcntl
import multiprocessing
import os
import sys
from collections.abc import Callable
from multiprocessing.connection import Connection

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, read_file, write_file
from shared_mapping import map_file, unmap_file
from uncommitted_changes import evict_node

DATA = b"x" * 16 * KIB
TIMEOUT = 90
HAS_FAULT = "--control" not in sys.argv


def create_output(path: str) -> None:
    """Creates a file that is one hole, or with --overwrite one that has written zeros."""
    write_file(path, bytes(len(DATA)) if "--overwrite" in sys.argv else b"")
    os.truncate(path, len(DATA))


def run_job(path: str, connection: Connection) -> None:
    variant = os.path.basename(path)
    descriptor = os.open(path, os.O_RDWR)
    mapping = map_file(descriptor, len(DATA))
    if variant == "locked":
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
    if variant in ("unmapped", "mapped"):
        os.close(descriptor)
    assert mapping.raw != DATA, "the stores would change nothing"
    connection.send("loaded")
    connection.recv()
    mapping[:] = DATA
    if variant == "unmapped":
        unmap_file(mapping)
    os._exit(0)


def hold_descriptors(paths: list[str], connection: Connection) -> None:
    for path in paths:
        os.open(path, os.O_RDWR)
    connection.send("opened")
    connection.recv()


def start_process(
    function: Callable[..., None], argument: object
) -> tuple[multiprocessing.Process, Connection]:
    connection, child_connection = multiprocessing.Pipe()
    process = multiprocessing.Process(
        target=function, args=(argument, child_connection), daemon=True
    )
    process.start()
    assert connection.poll(TIMEOUT), "the process has failed in its set-up"
    connection.recv()
    return process, connection


def classify_result(job: multiprocessing.Process, path: str) -> str:
    job.join(TIMEOUT)
    assert job.exitcode is not None, f"the job of {path} still runs after {TIMEOUT} s"
    if job.exitcode != 0:
        return "signaled"
    try:
        return "durable" if read_file(path) == DATA else "lost"
    except OSError as error:
        return errno.errorcode[error.errno]


def run_jobs(
    cluster: ControlledCluster, names: list[str], waits_for_rejoin: bool
) -> dict[str, str]:
    jobs = {name: start_process(run_job, cluster.get_path(1, name)) for name in names}
    if HAS_FAULT:
        cluster.control_node(1, "disconnect-disk")
    for _, connection in jobs.values():
        connection.send("store")
    if HAS_FAULT:
        evict_node(cluster, 1)
    if not waits_for_rejoin:
        jobs[names[0]][0].join(5)
        if not jobs[names[0]][0].is_alive():
            return {names[0]: classify_result(jobs[names[0]][0], cluster.get_path(0, names[0]))}
    if HAS_FAULT:
        cluster.control_node(1, "reconnect-disk")
    if waits_for_rejoin:
        cluster.wait_until_healthy()
        os.listdir(cluster.get_path(1))  # Returns once the node has recorded its losses.
    return {
        name: classify_result(job, cluster.get_path(0, name)) for name, (job, _) in jobs.items()
    }


def main() -> int:
    names = ["locked", "second_descriptor", "unmapped"]
    with ControlledCluster(3) as cluster:
        for name in [*names, "mapped"]:
            write_file(cluster.get_path(1, name), bytes(len(DATA)))
        holder, _ = start_process(hold_descriptors, [cluster.get_path(1, n) for n in names[1:]])
        actual = run_jobs(cluster, names, waits_for_rejoin=True)
        holder.kill()
        holder.join()
        actual |= run_jobs(cluster, ["mapped"], waits_for_rejoin=False)
    print(f"results of the jobs: expected=none lost {actual=}")
    return int("lost" in actual.values())


if __name__ == "__main__":
    exit_with_verdict(main)
