"""A mapping on a stopped node keeps its loaded page, and is current after the rejoin."""

import mmap
import multiprocessing
import os
from multiprocessing.connection import Connection

from fault_cluster import Cluster, exit_with_verdict, write_file


def load_on_request(path: str, connection: Connection) -> None:
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    while True:
        connection.send(mapping[:3])
        connection.recv()


def load_across_eviction() -> list[bytes]:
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
        cluster.control_node(1, "pause")
        write_file(cluster.get_path(0, "asset"), b"new", "r+b")
        connection.send("load")
        stopped_result = connection.recv()
        cluster.inject_fault("heal")
        cluster.wait_until_healthy()
        connection.send("load")
        results = [stopped_result, connection.recv()]
        reader.kill()
        reader.join()
    return results


def main() -> int:
    results = load_across_eviction()
    print(f"loads before and after the rejoin: expected old and new, actual {results}")
    return int(results != [b"old", b"new"])


if __name__ == "__main__":
    exit_with_verdict(main)
