"""A file stays readable whose writer has got the error of its lost stores and has repeated them.

The daemon of node 1 crashes. Each job there gets EIO from fsync, repeats its stores, and gets 0
from msync. Node 0 reads the right content. Then an idle O_RDWR descriptor ends in an exit with 0:
- `own`: it is a second descriptor of the job.
- `foreign`: it belongs to a process that has never mapped or written the file.
--control opens the idle descriptors with O_RDONLY.
"""

import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, TIMEOUT, start_process
from shared_mapping import libc, map_file
from uncommitted_changes import get_error

IDLE_FLAGS = os.O_RDONLY if "--control" in sys.argv else os.O_RDWR
MS_SYNC = 4


def store_with_retry(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_RDWR)
    mapping = map_file(descriptor, len(DATA))
    if path.endswith("own"):
        os.open(path, IDLE_FLAGS)
    mapping[:] = DATA
    connection.send("stored")
    connection.recv()
    get_error(os.fsync, descriptor)
    mapping[:] = DATA
    connection.send(libc.msync(mapping, len(DATA), MS_SYNC))
    connection.recv()
    os._exit(0)


def hold_descriptor(path: str, connection: Connection) -> None:
    os.open(path, IDLE_FLAGS)
    connection.send("opened")
    connection.recv()
    os._exit(0)


def main() -> int:
    names = ("own", "foreign")
    with ControlledCluster(2) as cluster:
        for name in names:
            write_file(cluster.get_path(1, name), bytes(len(DATA)))
        holder = start_process(hold_descriptor, cluster.get_path(1, "foreign"))
        jobs = [start_process(store_with_retry, cluster.get_path(1, name)) for name in names]
        cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        time.sleep(3)  # The scans of /proc end.
        for name, (_, connection) in zip(names, jobs, strict=True):
            connection.send("retry")
            assert connection.poll(TIMEOUT) and connection.recv() == 0, "msync has failed"
            assert read_file(cluster.get_path(0, name)) == DATA, "the retry is not visible"
        for process, connection in (*jobs, holder):
            connection.send("exit")
            process.join(TIMEOUT)
        time.sleep(1)
        actual = {name: get_error(read_file, cluster.get_path(0, name)) for name in names}
    print(f"errno of reads on node 0: expected=0 {actual=}")
    return int(any(actual.values()))


if __name__ == "__main__":
    exit_with_verdict(main)
