"""While an exit waits for its stores on an evicted node, sendfile there returns no stale page.

The job has no descriptor. Another process of its node calls sendfile, after a second node has
overwritten the file.
"""

import contextlib
import os
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from node_log import wait_for_log_line
from regressions.mapping.lost_stores_readable_before_rejoin import DATA, run_job, start_process

REMOTE_DATA = b"r" * len(DATA)


def run_reader(path: str, connection: Connection) -> None:
    descriptor, output = os.open(path, os.O_RDONLY), os.memfd_create("output")
    connection.send("opened")
    connection.recv()
    with contextlib.suppress(OSError):
        os.sendfile(output, descriptor, 0, 1)
    connection.send(os.pread(output, 1, 0))


def main() -> int:
    with ControlledCluster(3) as cluster:
        path = cluster.get_path(1, "frame")
        write_file(path, bytes(len(DATA)))
        reader, reader_connection = start_process(run_reader, path)
        job, job_connection = start_process(run_job, path)
        cluster.control_node(1, "disconnect-disk")
        job_connection.send("store")
        wait_for_log_line(cluster, 0, b"is recovered")
        write_file(cluster.get_path(0, "frame"), REMOTE_DATA, "r+b")
        reader_connection.send("copy")
        reader_connection.poll(2)
        is_waiting = job.is_alive()
        cluster.control_node(1, "reconnect-disk")
        copied_data = reader_connection.recv()
        reader.join()
        job.join()
    print(f"expected a waiting job, and b'r' or an error: {is_waiting=} {copied_data=}")
    return int(not is_waiting or copied_data not in (b"", REMOTE_DATA[:1]))


if __name__ == "__main__":
    exit_with_verdict(main)
