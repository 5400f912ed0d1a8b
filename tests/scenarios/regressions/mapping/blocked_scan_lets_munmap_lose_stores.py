"""After a lease expiry, munmap waits for its stores also beside a blocked address space.

A job fills a mapping, and its node loses the disk path. Another process of the node maps the job's
file and an asset read-only, and waits in mmap() for the asset, so that its inspection never ends.
The job calls munmap, and the node is killed later. If the job has exited with status 0, another
node must read its stores. --control omits the wait in mmap().
"""

import multiprocessing
import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, read_file, write_file
from shared_mapping import lock_address_space, map_file, map_read_only, unmap_file

DATA = b"x" * 64 * KIB


def fill_mapping(path: str, connection: Connection) -> None:
    with open(path, "r+b") as file:
        mapping = map_file(file.fileno(), len(DATA))
    mapping[:] = DATA
    connection.send("stored")
    connection.recv()
    unmap_file(mapping)


def load_asset(path: str, connection: Connection) -> None:
    def wait_for_stall() -> None:
        connection.send("mapped")
        connection.recv()
        if "--control" in sys.argv:
            connection.recv()

    map_read_only(f"{os.path.dirname(path)}/output", len(DATA))
    lock_address_space(path, len(DATA), wait_for_stall)


def main() -> int:
    with ControlledCluster(3) as cluster:
        processes, connections = [], []
        for name in ("asset", "output"):
            write_file(cluster.get_path(0, name), bytes(len(DATA)))
        for name, function in (("asset", load_asset), ("output", fill_mapping)):
            connection, child_connection = multiprocessing.Pipe()
            arguments = (cluster.get_path(1, name), child_connection)
            processes.append(multiprocessing.Process(target=function, args=arguments, daemon=True))
            processes[-1].start()
            assert connection.poll(60), f"the process for {name=} failed"
            connections.append(connection)
        cluster.control_node(1, "disconnect-disk")
        connections[0].send("load")
        time.sleep(4)
        connections[1].send("unmap")
        processes[1].join(15)
        exit_status = processes[1].exitcode
        cluster.control_node(1, "kill")
        processes[0].kill()
        lost_size = read_file(cluster.get_path(0, "output")).count(0) if exit_status == 0 else 0
    print(f"bytes lost with {exit_status=}: expected 0 for status 0, actual {lost_size}")
    return int(lost_size > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
