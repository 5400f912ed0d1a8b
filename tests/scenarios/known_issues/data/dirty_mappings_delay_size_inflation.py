"""On an evicted node with 200 dirty mapped files, sendfile of another file omits no remote append.

Node 1 loses its disk path and is evicted. Its daemon keeps running. A sendfile that starts after an
append on node 0 must wait, fail or return the new data. --control leaves the files unmapped.
"""

import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, get_time, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, start_process
from shared_mapping import map_file
from uncommitted_changes import evict_node

FILE_COUNT, OLD_DATA, READ_TIMEOUT = 200, b"old", 3
MAX_EVICTION_DURATION, MAX_ATTEMPT_COUNT = 3, 3


def hold_files(paths: list[str], connection: Connection) -> None:
    for path in paths:
        descriptor = os.open(path, os.O_RDWR)
        if "--control" not in sys.argv:
            map_file(descriptor, len(DATA))[:] = DATA
    connection.send("stored")
    connection.recv()


def copy_appended_data(path: str, connection: Connection) -> None:
    descriptor, (_, pipe) = os.open(path, os.O_RDONLY), os.pipe()
    assert os.sendfile(pipe, descriptor, 0, 100) == len(OLD_DATA), "the first copy is short"
    connection.send("opened")
    connection.recv()
    connection.send(os.sendfile(pipe, descriptor, len(OLD_DATA), 100))


def run_attempt() -> tuple[int | str, float]:
    """Returns the result of the sendfile, and the duration of the eviction."""
    with ControlledCluster(3) as cluster:
        paths = [cluster.get_path(1, f"frame{index}") for index in range(FILE_COUNT)]
        for path in paths:
            write_file(path, bytes(len(DATA)))
        write_file(cluster.get_path(1, "log"), OLD_DATA)
        holder, _ = start_process(hold_files, paths)
        reader, connection = start_process(copy_appended_data, cluster.get_path(1, "log"))
        time.sleep(1)
        cluster.control_node(1, "disconnect-disk")
        start_time = get_time()
        evict_node(cluster, 1)
        duration = get_time() - start_time
        write_file(cluster.get_path(0, "log"), b"new", "ab")
        connection.send("copy")
        actual = connection.recv() if connection.poll(READ_TIMEOUT) else "waiting"
        cluster.control_node(1, "reconnect-disk")
        for process in (holder, reader):
            process.kill()
            process.join()
    return actual, duration


def main() -> int:
    for _ in range(MAX_ATTEMPT_COUNT):
        actual, duration = run_attempt()
        print(f"result of sendfile: expected=waiting {actual=}, eviction {duration=:.1f}")
        if actual == 0 or duration < MAX_EVICTION_DURATION:
            break
    return int(actual == 0)


if __name__ == "__main__":
    exit_with_verdict(main)
