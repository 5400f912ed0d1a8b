"""A process that has lost a file lock cannot change the volume through a write-protected mapping.

A job on node 1 holds a lock, and maps a data file that it unprotects only for each update. Its
daemon crashes, and node 0 takes the lock and writes the file. Another process on node 1 reads the
file through a mapping. The job then calls mprotect and stores. --control omits that reader.
"""

import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os
import sys
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file

INITIAL_DATA, NEW_HOLDER_DATA, OLD_HOLDER_DATA = b"first data", b"new holder", b"old holder"


def run_job(directory: str, connection: Connection) -> None:
    fcntl.flock(os.open(f"{directory}/lock", os.O_RDWR), fcntl.LOCK_EX)
    descriptor = os.open(f"{directory}/data", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
    protect_pages = ctypes.CDLL(None).mprotect
    assert protect_pages(address, len(mapping), mmap.PROT_READ) == 0
    connection.send("locked")
    connection.recv()
    try:
        connection.send(os.pwrite(descriptor, OLD_HOLDER_DATA, 0))
    except OSError as error:
        connection.send(errno.errorcode[error.errno or 0])
    connection.recv()
    assert protect_pages(address, len(mapping), mmap.PROT_READ | mmap.PROT_WRITE) == 0
    mapping[:] = OLD_HOLDER_DATA


def main() -> int:
    with ControlledCluster(2, arguments=["-o", "hard"]) as cluster:
        write_file(cluster.get_path(0, "lock"), b"")
        write_file(cluster.get_path(0, "data"), INITIAL_DATA)
        connection, job_connection = multiprocessing.Pipe()
        job = multiprocessing.Process(target=run_job, args=(cluster.get_path(1), job_connection))
        job.start()
        connection.recv()
        cluster.control_node(1, "crash")
        with open(cluster.get_path(0, "lock"), "rb") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            write_file(cluster.get_path(0, "data"), NEW_HOLDER_DATA, "r+b")
            cluster.wait_until_healthy()
            connection.send("write")
            print(f"pwrite of the former holder: expected=EIO actual={connection.recv()}")
            with (
                open(cluster.get_path(1, "data"), "rb") as reader,
                mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as mapping,
            ):
                if "--control" not in sys.argv:
                    print(f"load of another process: {mapping[:]!r}")
                connection.send("store")
                job.join()
            actual = read_file(cluster.get_path(0, "data"))
    print(f"exit status of the former holder: {job.exitcode}")
    print(f"data under the lock of node 0: expected={NEW_HOLDER_DATA!r} actual={actual!r}")
    return int(actual != NEW_HOLDER_DATA)


if __name__ == "__main__":
    exit_with_verdict(main)
