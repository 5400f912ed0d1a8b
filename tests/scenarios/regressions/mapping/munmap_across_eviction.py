"""A job does not survive its munmap if an eviction has lost its stores, and no page stays stale.

Jobs fill a mapping each, and their node loses the disk path. Some call munmap before the lease
expires, and some after it. Others load from their mapping, or call sendfile, once another node has
overwritten the file. After a short pause of the disk instead, every munmap must succeed.
"""

import contextlib
import multiprocessing
import os
import time
from multiprocessing.connection import Connection

from fault_cluster import KIB, Cluster, exit_with_verdict, read_file, write_file
from shared_mapping import map_file, unmap_file

SIZE, JOB_COUNT, TIMEOUT = 64 * KIB, 6, 90
STORED_DATA, REMOTE_DATA = b"x" * SIZE, b"r" * SIZE
UNMAP_ACTIONS, READ_ACTIONS = ("early_munmap", "late_munmap"), ("load", "sendfile")


def run_job(path: str, action: str, connection: Connection) -> None:
    """Exits with status 0 if the stores appear to be the content of the file."""
    descriptor = os.open(path, os.O_RDWR)
    mapping = map_file(descriptor, SIZE)
    if action != "sendfile":
        os.close(descriptor)
    mapping[:] = STORED_DATA
    connection.send("stored")
    connection.recv()
    if action == "load":
        os._exit(int(mapping[0] != b"x"))
    if action == "sendfile":
        output = os.memfd_create("output")
        os.sendfile(output, descriptor, 0, 1)
        os._exit(int(os.pread(output, 1, 0) != b"x"))
    unmap_file(mapping)


def list_wrong_jobs(is_evicted: bool) -> list[str]:
    with Cluster(3) as cluster:
        jobs = {}
        for action in UNMAP_ACTIONS + READ_ACTIONS:
            for index in range(JOB_COUNT):
                name = f"{action}{index}"
                write_file(cluster.get_path(1, name), bytes(SIZE))
                connection, job_connection = multiprocessing.Pipe()
                arguments = (cluster.get_path(1, name), action, job_connection)
                job = multiprocessing.Process(target=run_job, args=arguments, daemon=True)
                job.start()
                assert connection.poll(TIMEOUT), f"job {name} failed before its stores"
                jobs[name] = (job, connection)

        def resume_jobs(*actions: str) -> None:
            for name, (_, connection) in jobs.items():
                if name.startswith(actions):
                    with contextlib.suppress(ConnectionError):  # SIGBUS has ended the job.
                        connection.send("resume")

        cluster.control_node(1, "disconnect-disk")
        resume_jobs("early_munmap")
        time.sleep(4)
        resume_jobs("late_munmap")
        if is_evicted:
            for name in jobs:
                if name.startswith(READ_ACTIONS):
                    write_file(cluster.get_path(0, name), REMOTE_DATA, "r+b")
        resume_jobs(*READ_ACTIONS)
        time.sleep(0.5)
        cluster.control_node(1, "reconnect-disk")
        wrong_jobs = []
        for name, (job, _) in jobs.items():
            job.join(TIMEOUT)
            is_stored = read_file(cluster.get_path(0, name)) == STORED_DATA
            if (
                job.exitcode is None
                or (job.exitcode == 0 and not is_stored)
                or (job.exitcode != 0 and not is_evicted)
            ):
                wrong_jobs.append(f"{name}: exit_status={job.exitcode} {is_stored=}")
        return wrong_jobs


def main() -> int:
    wrong_jobs = [list_wrong_jobs(is_evicted) for is_evicted in (True, False)]
    print(f"wrong jobs after an eviction and a pause: expected=[[], []] actual={wrong_jobs}")
    return int(any(wrong_jobs))


if __name__ == "__main__":
    exit_with_verdict(main)
