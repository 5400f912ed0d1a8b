"""sendfile on a node whose daemon is stopped does not end before another node's append.

The supervisor keeps running. After the rejoin, the file has its real size again. --control stops
nothing.
"""

import fcntl
import multiprocessing
import os
import signal
import struct
import sys
import termios
from multiprocessing.connection import Connection

from fault_cluster import MIB, Cluster, exit_with_verdict, write_file

SIZE = 1000


def copy_on_request(path: str, flags: int, connection: Connection) -> None:
    source, target = os.open(path, flags), os.memfd_create("copy")
    size = os.sendfile(target, source, 0, MIB)
    connection.send("opened")
    connection.recv()
    connection.send(struct.unpack("i", fcntl.ioctl(source, termios.FIONREAD, bytes(4)))[0])
    while count := os.sendfile(target, source, size, MIB):
        size += count
    connection.send((size, os.lseek(source, 0, os.SEEK_END)))


def main(flags: int = os.O_RDONLY) -> int:
    with Cluster(3, arguments=("-o", "hard")) as cluster:
        write_file(cluster.get_path(0, "log"), bytes(SIZE))
        daemon_id = cluster.wait_until_healthy()[1]["pid"]
        connection, child_connection = multiprocessing.Pipe()
        multiprocessing.Process(
            target=copy_on_request,
            args=(cluster.get_path(1, "log"), flags, child_connection),
            daemon=True,
        ).start()
        child_connection.close()
        connection.recv()
        try:
            if "--control" not in sys.argv:
                os.kill(daemon_id, signal.SIGSTOP)
            write_file(cluster.get_path(0, "log"), bytes(SIZE), "ab")
            connection.send("copy")
            readable_size = connection.recv()
            connection.poll(2)
        finally:
            os.kill(daemon_id, signal.SIGCONT)
        actual = connection.recv() if connection.poll(60) else "blocked"
    print(f"copied size and end: expected={(2 * SIZE, 2 * SIZE)} {actual=}; {readable_size=}")
    return int(actual != (2 * SIZE, 2 * SIZE) or readable_size not in (SIZE, 2 * SIZE))


if __name__ == "__main__":
    exit_with_verdict(main)
