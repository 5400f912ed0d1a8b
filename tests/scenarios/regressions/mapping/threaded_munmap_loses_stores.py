"""After a lease expiry, the munmap of a multithreaded job waits for its stores.

Each job fills a mapping and has a second, read-only shared one: of an asset, of anonymous memory,
or of an unrelated overlay. Their node loses the disk path. They call munmap, and a second thread
allocates memory meanwhile. If a job exits with status 0, another node must read its stores.
--control omits the second thread.
"""

import ctypes
import mmap
import multiprocessing
import os
import sys
import tempfile
import threading
from multiprocessing.connection import Connection, wait

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, read_file, write_file
from overlay import mount_overlay
from shared_mapping import libc, map_file, map_read_only, unmap_file

DATA = b"x" * 64 * KIB
OUTAGE_DURATION = 19


def fill_mapping(path: str, asset_path: str, connection: Connection) -> None:
    with open(path, "r+b") as file:
        mapping = map_file(file.fileno(), len(DATA))
    map_read_only(asset_path, len(DATA))
    mapping[:] = DATA
    connection.send("stored")
    connection.recv()
    if "--control" not in sys.argv:
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        arguments = (None, len(DATA), mmap.PROT_READ, flags, -1, ctypes.c_long(0))
        threading.Timer(0.3, libc.mmap, arguments).start()
    unmap_file(mapping)


def count_lost_bytes(cluster: ControlledCluster, asset_paths: dict[str, str]) -> dict[str, int]:
    """Returns the loss of each job that has exited with status 0."""
    jobs, connections = {}, []
    for name, asset_path in asset_paths.items():
        write_file(cluster.get_path(0, name), bytes(len(DATA)))
        connection, job_connection = multiprocessing.Pipe()
        arguments = (cluster.get_path(1, name), asset_path, job_connection)
        jobs[name] = multiprocessing.Process(target=fill_mapping, args=arguments, daemon=True)
        jobs[name].start()
        assert connection.poll(60), f"the job {name=} failed before its stores"
        connections.append(connection)
    cluster.control_node(1, "disconnect-disk")
    for connection in connections:
        connection.send("unmap")
    wait([job.sentinel for job in jobs.values()], OUTAGE_DURATION)
    for job in jobs.values():
        job.join(0.2)
    names = [name for name, job in jobs.items() if job.exitcode == 0]
    cluster.control_node(1, "kill")
    for job in jobs.values():
        job.join(60)
    return {name: read_file(cluster.get_path(0, name)).count(0) for name in names}


def main() -> int:
    with (
        tempfile.TemporaryDirectory() as root,
        mount_overlay(root) as overlay,
        ControlledCluster(3) as cluster,
    ):
        write_file(f"{overlay}/asset", DATA)
        write_file(cluster.get_path(0, "asset"), DATA)
        asset_paths = {
            "volume": cluster.get_path(1, "asset"),
            "overlay": f"{overlay}/asset",
            "anonymous": f"/proc/self/fd/{os.memfd_create('asset')}",
        }
        lost_sizes = count_lost_bytes(cluster, asset_paths)
    print(f"bytes lost by the jobs with status 0: expected none, actual {lost_sizes}")
    return int(any(lost_sizes.values()))


if __name__ == "__main__":
    exit_with_verdict(main)
