"""A process that blocks the scan after a crash of the daemon fails no fsync of an unrelated file.

That process maps a file of the mount, and waits in readv() and in mmap() for the paused node of
another cluster. --control omits its mapping.
"""

import contextlib
import multiprocessing
import os
import sys
import threading
import time
from multiprocessing.connection import Connection

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, write_file
from shared_mapping import lock_address_space, map_file
from uncommitted_changes import get_error

FILE_SIZE = 64 * KIB


def block_scan(mapped_path: str, stalled_path: str, connection: Connection) -> None:
    if "--control" not in sys.argv:
        map_file(os.open(mapped_path, os.O_RDWR), FILE_SIZE)
    descriptor = os.open(stalled_path, os.O_RDONLY)

    def wait_for_stall() -> None:
        connection.send("mapped")
        connection.recv()
        threading.Thread(target=os.readv, args=(descriptor, [bytearray(1)])).start()
        time.sleep(0.2)

    lock_address_space(stalled_path, FILE_SIZE, wait_for_stall)


def main() -> int:
    with ControlledCluster(1) as other_cluster, ControlledCluster(2) as cluster:
        paths = cluster.get_path(0, "mapped"), other_cluster.get_path(0, "stalled")
        for path in paths:
            write_file(path, bytes(FILE_SIZE))
        connection, child_connection = multiprocessing.Pipe()
        arguments = (*paths, child_connection)
        multiprocessing.Process(target=block_scan, args=arguments, daemon=True).start()
        assert connection.poll(60), "block_scan failed"
        descriptor = os.open(cluster.get_path(0, "log"), os.O_RDWR | os.O_CREAT)
        other_cluster.control_node(0, "pause")
        connection.send("load")
        time.sleep(1)
        cluster.control_node(0, "crash")
        actual = get_error(os.fsync, descriptor)
        other_cluster.control_node(0, "resume")
        with contextlib.suppress(OSError):
            os.close(descriptor)
    print(f"errno of fsync: expected=0 {actual=}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
