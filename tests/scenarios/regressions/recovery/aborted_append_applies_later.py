"""An append that failed on an aborted mount takes effect before every later read, or not at all.

An append on node 0 waits for the lock of node 1 over a slow network, and `umount -f` aborts the
mount. After the append has failed, node 1 reads the file at once and 4 s later. --control omits the
abort.
"""

import ctypes
import multiprocessing
import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file

MNT_FORCE, DELAYS = 1, (0.1, 0.3, 0.05, 0.2)


def append_record(path: str, connection: Connection) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    connection.send("opened")
    connection.recv()
    try:
        connection.send(os.write(descriptor, b"record\n"))
    except OSError as error:
        connection.send(str(error))
    os._exit(0)


def run_trial(delay: float) -> bool:
    with ControlledCluster(3, arguments=["--network-rtt", "400ms"]) as cluster:
        write_file(cluster.get_path(1, "log"), b"header\n")
        connection, job_connection = multiprocessing.Pipe()
        job = multiprocessing.Process(
            target=append_record, args=(cluster.get_path(0, "log"), job_connection)
        )
        job.start()
        connection.recv()
        write_file(cluster.get_path(1, "log"), b"first\n", "ab")
        reader = os.open(cluster.get_path(1, "log"), os.O_RDONLY)
        os.pread(reader, 100, 0)
        connection.send("append")
        time.sleep(delay)
        if "--control" not in sys.argv:
            ctypes.CDLL(None).umount2(cluster.get_path(0).encode(), MNT_FORCE)
        result = connection.recv()
        first_content = os.pread(reader, 100, 0)
        cluster.inject_fault("heal")
        time.sleep(4)
        os.close(reader)
        last_content = read_file(cluster.get_path(1, "log"))
        job.join()
    print(f"{delay=} append={result!r}: expected={first_content} actual={last_content}")
    return first_content == last_content


def main() -> int:
    return int(not all(map(run_trial, DELAYS[:1] if "--control" in sys.argv else DELAYS)))


if __name__ == "__main__":
    exit_with_verdict(main)
