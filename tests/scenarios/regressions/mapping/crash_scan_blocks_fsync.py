"""After a crash of the daemon, fsync of a file that was never mapped waits for no other mount.

An unrelated process with anonymous shared memory waits in mmap() for the paused node of another
cluster. The daemon crashes and rejoins. A job then writes and calls fsync through O_RDWR.
--control omits the anonymous shared memory.
"""

import mmap
import multiprocessing
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from multiprocessing.connection import Connection

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, write_file
from shared_mapping import lock_address_space

FILE_SIZE = 64 * KIB
CALL_TIMEOUT = 12


def wait_in_mmap(path: str, connection: Connection) -> None:
    def wait_for_stall() -> None:
        connection.send("mapped")
        connection.recv()

    with mmap.mmap(-1, KIB, mmap.MAP_PRIVATE if "--control" in sys.argv else mmap.MAP_SHARED):
        lock_address_space(path, FILE_SIZE, wait_for_stall)


def rewrite_file(path: str) -> None:
    write_file(path, b"new", "w+b")


def main() -> int:
    with ControlledCluster(1) as other_cluster, ControlledCluster(2) as cluster:
        write_file(other_cluster.get_path(0, "file"), bytes(FILE_SIZE))
        connection, child_connection = multiprocessing.Pipe()
        arguments = (other_cluster.get_path(0, "file"), child_connection)
        multiprocessing.Process(target=wait_in_mmap, args=arguments, daemon=True).start()
        assert connection.poll(60), "wait_in_mmap failed"
        with open(cluster.get_path(0, "log"), "w+b"):
            other_cluster.control_node(0, "pause")
            connection.send("load")
            time.sleep(0.4)
            cluster.control_node(0, "crash")
            write_file(cluster.get_path(0, "write_only"), b"new")  # Returns after the rejoin.
            call = ThreadPoolExecutor(1).submit(rewrite_file, cluster.get_path(0, "read_write"))
            is_blocked = bool(wait([call], CALL_TIMEOUT).not_done)
            other_cluster.control_node(0, "resume")
            call.result()
    print(f"fsync still waits after {CALL_TIMEOUT} s: expected=False actual={is_blocked}")
    return int(is_blocked)


if __name__ == "__main__":
    exit_with_verdict(main)
