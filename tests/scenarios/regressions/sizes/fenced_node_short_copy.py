"""sendfile() on a fenced node does not report the end of a file before another node's append.

Node 1 loses its peers and its disk after it has copied the first 1000 bytes. --control injects no
fault.
"""

import multiprocessing
import os
import sys
from collections.abc import Sequence
from multiprocessing.connection import Connection

from fault_cluster import MIB, Cluster, exit_with_verdict, write_file


def copy_on_request(path: str, flags: int, connection: Connection) -> None:
    source, target, size = os.open(path, flags), os.memfd_create("copy"), 0
    size += os.sendfile(target, source, size, MIB)
    connection.send("opened")
    connection.recv()
    try:
        while count := os.sendfile(target, source, size, MIB):
            size += count
        connection.send(size)
    except OSError:
        connection.send("error")


def main(flags: int = os.O_RDONLY, faults: Sequence[str] = ("isolate", "disconnect-disk")) -> int:
    with Cluster(3) as cluster:
        write_file(cluster.get_path(0, "log"), bytes(1000))
        connection, child_connection = multiprocessing.Pipe()
        reader = multiprocessing.Process(
            target=copy_on_request,
            args=(cluster.get_path(1, "log"), flags, child_connection),
            daemon=True,
        )
        reader.start()
        child_connection.close()
        connection.recv()
        if "--control" not in sys.argv:
            for fault in faults:
                cluster.control_node(1, fault)
        write_file(cluster.get_path(0, "log"), bytes(1000), "ab")
        connection.send("copy")
        result = connection.recv() if connection.poll(10) else "blocked"
        cluster.inject_fault("heal")
        reader.join(40)
    print(f"bytes copied: expected=2000, error or blocked actual={result}")
    return int(result not in (2000, "error", "blocked"))


if __name__ == "__main__":
    exit_with_verdict(main)
