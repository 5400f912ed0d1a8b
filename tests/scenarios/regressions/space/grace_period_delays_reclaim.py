"""An orphan of a killed node is freed within 60 s, also if its adopter fails meanwhile.

The holder's node is killed. 24 s later, the node that adopted the orphan loses its disk. The space
must be free 60 s after the eviction of the holder (B3, ORP-2). The control omits the second fault.
"""

import multiprocessing
import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, read_file

HOLDER_NODE = 2
ORPHAN_SIZE = 64 * MIB
SECOND_FAULT_DELAY_S, RECLAIM_TIMEOUT_S = 24, 60


def hold_orphan(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.unlink(path)
    os.write(descriptor, b"x" * ORPHAN_SIZE)
    os.fsync(descriptor)
    connection.send("opened")
    connection.recv()


def get_used_size(cluster: Cluster, node: int) -> int:
    usage = os.statvfs(cluster.get_path(node))
    return (usage.f_blocks - usage.f_bfree) * usage.f_frsize


def wait_for_log_line(cluster: Cluster, text: bytes) -> int:
    """Returns the first surviving node whose log contains `text`."""
    deadline = get_time() + 30
    while get_time() < deadline:
        for node in range(HOLDER_NODE):
            if text in read_file(f"{cluster.directory}/logs/node-{node}.log"):
                return node
        time.sleep(0.1)
    raise RuntimeError(f"no log contains text={text!r}")


def main() -> int:
    with Cluster(3) as cluster:
        max_used_size = get_used_size(cluster, 0) + ORPHAN_SIZE // 2
        connection, child_connection = multiprocessing.Pipe()
        arguments = (cluster.get_path(HOLDER_NODE, "scratch"), child_connection)
        holder = multiprocessing.Process(target=hold_orphan, args=arguments, daemon=True)
        holder.start()
        child_connection.close()
        connection.recv()
        cluster.control_node(HOLDER_NODE, "kill")
        holder.kill()
        wait_for_log_line(cluster, b"was evicted")
        start_time = get_time()
        adopter = wait_for_log_line(cluster, b"adopted")
        time.sleep(max(0, start_time + SECOND_FAULT_DELAY_S - get_time()))
        if "--control" not in sys.argv:
            cluster.control_node(adopter, "disconnect-disk")
        while get_used_size(cluster, 1 - adopter) > max_used_size and get_time() < start_time + 90:
            time.sleep(0.2)
        duration = get_time() - start_time
        cluster.inject_fault("heal")
    print(f"reclaim: expected within {RECLAIM_TIMEOUT_S} s, actual within {duration:.1f} s")
    return int(duration > RECLAIM_TIMEOUT_S)


if __name__ == "__main__":
    exit_with_verdict(main)
