"""A job whose stores a crash of the daemon has lost gets its signal, whatever other processes do.

The job stores to a mapping without a descriptor. An older process maps that file read-only, and
waits in mmap() for the paused node of another cluster, so that its inspection never ends. The
daemon crashes. --control omits the pause.
"""

import mmap
import multiprocessing
import signal
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, write_file
from shared_mapping import lock_address_space, map_file, map_read_only

DATA = b"x" * 64 * KIB
SIGNAL_TIMEOUT = 15


def wait_in_mmap(path: str, other_path: str, connection: Connection) -> None:
    def wait_for_stall() -> None:
        connection.send("mapped")
        connection.recv()

    map_read_only(path, len(DATA))
    with mmap.mmap(-1, KIB, mmap.MAP_SHARED):
        lock_address_space(other_path, len(DATA), wait_for_stall)


def fill_mapping(path: str, connection: Connection) -> None:
    with open(path, "r+b") as file:
        mapping = map_file(file.fileno(), len(DATA))
    mapping[:] = DATA
    connection.send("stored")
    connection.recv()


def main() -> int:
    with ControlledCluster(1) as other_cluster, ControlledCluster(2) as cluster:
        paths = [owner.get_path(0, "file") for owner in (cluster, other_cluster)]
        for path in paths:
            write_file(path, bytes(len(DATA)))
        processes, connections = [], []
        for function, arguments in ((wait_in_mmap, paths), (fill_mapping, paths[:1])):
            connection, child_connection = multiprocessing.Pipe()
            processes.append(
                multiprocessing.Process(
                    target=function, args=(*arguments, child_connection), daemon=True
                )
            )
            processes[-1].start()
            assert connection.poll(60), f"{function.__name__} failed"
            connections.append(connection)
        if "--control" not in sys.argv:
            other_cluster.control_node(0, "pause")
        connections[0].send("load")
        time.sleep(0.4)
        cluster.control_node(0, "crash")
        cluster.wait_until_healthy()
        processes[1].join(SIGNAL_TIMEOUT)
        actual = processes[1].exitcode
        if "--control" not in sys.argv:
            other_cluster.control_node(0, "resume")
        for process in processes:
            process.kill()
            process.join()
    expected = -signal.SIGBUS.value
    print(f"exit status of the job: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
