"""A process with only a read-only mapping survives the loss of another process's stores.

It calls munmap while its node has no disk path. --control calls that after the rejoin.
"""

import ctypes
import functools
import mmap
import multiprocessing
import signal
import sys
from multiprocessing.connection import Connection

from fault_cluster import KIB, Cluster, exit_with_verdict, write_file
from node_log import wait_for_log_line
from shared_mapping import libc, map_file, unmap_file

SIZE, TIMEOUT = 64 * KIB, 90


def run_writer(path: str, connection: Connection) -> None:
    with open(path, "r+b") as file:
        mapping = map_file(file.fileno(), SIZE)
    connection.send("mapped")
    connection.recv()
    mapping.raw = b"x" * SIZE
    connection.send("stored")
    connection.recv()


def run_reader(mode: str, path: str, connection: Connection) -> None:
    signal.signal(signal.SIGBUS, lambda *_: None)
    with open(path, mode) as file:
        offset = ctypes.c_long(0)
        address = libc.mmap(None, SIZE, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), offset)
    mapping = (ctypes.c_char * SIZE).from_address(address)
    connection.send(len(mapping.raw))
    connection.recv()
    unmap_file(mapping)


def main(reader_mode: str = "rb") -> int:
    with Cluster(3) as cluster:
        path = cluster.get_path(1, "frame")
        write_file(path, bytes(SIZE))
        jobs, connections = [], []
        for target in (run_writer, functools.partial(run_reader, reader_mode)):
            connection, job_connection = multiprocessing.Pipe()
            job = multiprocessing.Process(target=target, args=(path, job_connection), daemon=True)
            job.start()
            connection.recv()
            jobs.append(job)
            connections.append(connection)
        connections[0].send("store")
        connections[0].recv()
        cluster.control_node(1, "disconnect-disk")
        if "--control" not in sys.argv:
            connections[1].send("unmap")
        wait_for_log_line(cluster, 0, b"is recovered")
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        if "--control" in sys.argv:
            connections[1].send("unmap")
        jobs[1].join(TIMEOUT)
        jobs[0].kill()
    print(f"reader: expected exit_status=0, actual exit_status={jobs[1].exitcode}")
    return int(jobs[1].exitcode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
