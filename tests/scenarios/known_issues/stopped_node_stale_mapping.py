"""Shows that a mapping on a node whose daemon and supervisor are stopped returns data older than a
remote fsync.

--control does not stop the node.
"""

import mmap
import multiprocessing
import os
import sys
from multiprocessing.connection import Connection

from fault_cluster import Cluster, exit_with_verdict, write_file


def load_on_request(path: str, connection: Connection) -> None:
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    connection.send(mapping[:3])
    connection.recv()
    connection.send(mapping[:3].decode())


def main() -> int:
    with Cluster(3) as cluster:
        write_file(cluster.get_path(0, "asset"), b"old")
        connection, child_connection = multiprocessing.Pipe()
        reader = multiprocessing.Process(
            target=load_on_request,
            args=(cluster.get_path(1, "asset"), child_connection),
            daemon=True,
        )
        reader.start()
        child_connection.close()
        connection.recv()
        if "--control" not in sys.argv:
            cluster.control_node(1, "pause")
        write_file(cluster.get_path(0, "asset"), b"new", "r+b")
        connection.send("load")
        try:
            result = connection.recv() if connection.poll(10) else "blocked"
        except EOFError:
            result = "SIGBUS"
        cluster.inject_fault("heal")
        reader.join(40)
    print(f"load after the remote fsync: expected=new, SIGBUS or blocked actual={result}")
    return int(result not in ("new", "SIGBUS", "blocked"))


if __name__ == "__main__":
    exit_with_verdict(main)
