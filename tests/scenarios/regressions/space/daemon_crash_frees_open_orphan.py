"""An fsynced, unlinked file that a process has open survives a crash of the daemon.

The mount, the supervisor and the process survive, and the node rejoins within 5 s. --control omits
the crash.
"""

import errno
import multiprocessing
import os
import sys
from multiprocessing.connection import Connection

from fault_cluster import (
    Cluster,
    exit_with_verdict,
)


def hold_orphan(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.unlink(path)
    os.write(descriptor, b"data")
    os.fsync(descriptor)
    connection.send("opened")
    connection.recv()
    try:
        connection.send(os.pread(descriptor, 10, 0).decode())
    except OSError as error:
        connection.send(errno.errorcode[error.errno])


def main() -> int:
    with Cluster(3) as cluster:
        connection, child_connection = multiprocessing.Pipe()
        holder = multiprocessing.Process(
            target=hold_orphan, args=(cluster.get_path(1, "scratch"), child_connection), daemon=True
        )
        holder.start()
        child_connection.close()
        connection.recv()
        if "--control" not in sys.argv:
            cluster.control_node(1, "crash")
            cluster.wait_until_healthy()
        connection.send("read")
        result = connection.recv() if connection.poll(60) else "timeout"
        holder.join(10)
    print(f"pread of the open, unlinked file: expected=data actual={result}")
    return int(result != "data")


if __name__ == "__main__":
    exit_with_verdict(main)
