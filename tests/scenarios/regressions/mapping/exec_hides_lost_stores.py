"""A job that ends its descriptor without close on an evicted node waits for the mark of its loss.

Each job has stored to a mapping, and ends with status 0. Its file is read as soon as it has ended.
- `execve`, `close_range` and `dup2` end the last descriptor of the file with that call.
- `parent` keeps its descriptor and runs a program. That must not wait for the rejoin.
"""

import os
import subprocess
import time
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, get_time, write_file
from node_log import wait_for_log_line
from regressions.mapping.exit_hides_lost_stores import DATA, TIMEOUT, classify_result, start_process
from shared_mapping import libc, map_file, unmap_file
from uncommitted_changes import evict_node

VARIANTS = ("execve", "close_range", "dup2")
OBSERVATION_DURATION = 8


def run_job(path: str, connection: Connection) -> None:
    variant = os.path.basename(path)
    descriptor = os.open(path, os.O_RDWR)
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
    elif variant == "dup2":
        os.dup2(0, descriptor)
    else:
        connection.send("unmapped")
        subprocess.run(["true"], check=True)
        connection.send("ended")
    os._exit(0)


def main() -> int:
    with ControlledCluster(3) as cluster:
        jobs = {}
        for name in (*VARIANTS, "parent"):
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
        _, connection = jobs.pop("parent")
        deadline = get_time() + OBSERVATION_DURATION
        # After a slow scan of /proc, the parent is signaled or waits in munmap.
        has_unmapped = connection.poll(OBSERVATION_DURATION) and connection.recv() == "unmapped"
        is_child_blocked = has_unmapped and not connection.poll(TIMEOUT)
        for job, _ in jobs.values():
            job.join(max(deadline - get_time(), 0))
        paths = {name: cluster.get_path(0, name) for name in jobs}
        early_results = {
            name: "waiting" if job.is_alive() else classify_result(job, paths[name])
            for name, (job, _) in jobs.items()
        }
        cluster.control_node(1, "reconnect-disk")
        results = {name: classify_result(job, paths[name]) for name, (job, _) in jobs.items()}
    print(f"expected none lost, and no blocked child: {early_results=} {results=}")
    print(f"{has_unmapped=} {is_child_blocked=}")
    return int("lost" in (*early_results.values(), *results.values()) or is_child_blocked)


if __name__ == "__main__":
    exit_with_verdict(main)
