"""Open, unlinked files survive 2 s of I/O errors of the whole disk.

Each node holds such a file and keeps writing another. No process or link fails. --control pauses
the disk for 2 s instead.
"""

import contextlib
import errno
import multiprocessing
import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import (
    Cluster,
    exit_with_verdict,
    write_file,
)


def hold_orphan(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.unlink(path)
    os.write(descriptor, b"data")
    os.fsync(descriptor)
    connection.send("opened")
    while not connection.poll(0.05):
        with contextlib.suppress(OSError):
            write_file(f"{path}.log", b"line\n", "ab")
    try:
        connection.send(os.pread(descriptor, 10, 0).decode())
    except OSError as error:
        connection.send(errno.errorcode[error.errno])


def main() -> int:
    with Cluster(3) as cluster:
        connections = []
        for node in range(3):
            connection, child_connection = multiprocessing.Pipe()
            multiprocessing.Process(
                target=hold_orphan,
                args=(cluster.get_path(node, f"scratch{node}"), child_connection),
                daemon=True,
            ).start()
            child_connection.close()
            connection.recv()
            connections.append(connection)
        cluster.inject_fault(
            *(
                ("pause-disk", "--duration", "2s")
                if "--control" in sys.argv
                else ("disk-errors", "--rate", 1)
            )
        )
        time.sleep(2)
        cluster.inject_fault("heal")
        cluster.wait_until_healthy()
        for connection in connections:
            connection.send("read")
        results = [
            connection.recv() if connection.poll(40) else "timeout" for connection in connections
        ]
    print(f"pread of the open, unlinked files: expected={['data'] * 3} actual={results}")
    return int(results != ["data"] * 3)


if __name__ == "__main__":
    exit_with_verdict(main)
