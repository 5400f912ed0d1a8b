"""A process without a descriptor is signaled when the stores to its shared mapping are lost.

Two jobs on node 1 each map a file, close the descriptor and store. One then write-protects its
mapping, and in the other the main thread exits while a second thread continues. The daemon crashes,
and each job later unmaps its file and exits. --control omits the mprotect and the thread's exit.
"""

import contextlib
import ctypes
import mmap
import os
import sys
import threading

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file

OLD_DATA, NEW_DATA = b"old", b"new"
VARIANTS = ("mprotect", "pthread_exit")
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


def run_job(path: str, variant: str, ready_pipe: int, finish_pipe: int) -> None:
    descriptor = os.open(path, os.O_RDWR)
    size, protection = ctypes.c_size_t(len(NEW_DATA)), mmap.PROT_READ | mmap.PROT_WRITE
    offset = ctypes.c_long(0)
    address = ctypes.c_void_p(
        libc.mmap(None, size, protection, mmap.MAP_SHARED, descriptor, offset)
    )
    os.close(descriptor)
    ctypes.memmove(address, NEW_DATA, len(NEW_DATA))

    def finish_job() -> None:
        os.write(ready_pipe, b"1")
        os.read(finish_pipe, 1)
        os._exit(libc.munmap(address, size))

    if "--control" in sys.argv:
        finish_job()
    if variant == "mprotect":
        assert libc.mprotect(address, size, mmap.PROT_READ) == 0
        finish_job()
    threading.Timer(0.1, finish_job).start()
    libc.pthread_exit(None)


def main() -> int:
    has_violation = False
    with ControlledCluster(2, arguments=["-o", "hard"]) as cluster:
        ready_reader, ready_writer = os.pipe()
        finish_reader, finish_writer = os.pipe()
        pids = []
        for variant in VARIANTS:
            write_file(cluster.get_path(1, variant), OLD_DATA)
            if (pid := os.fork()) == 0:
                try:
                    run_job(cluster.get_path(1, variant), variant, ready_writer, finish_reader)
                finally:
                    os._exit(1)
            pids.append(pid)
        os.close(ready_writer)
        for _ in VARIANTS:
            assert os.read(ready_reader, 1)
        cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        os.write(finish_writer, bytes(len(VARIANTS)))
        for variant, pid in zip(VARIANTS, pids, strict=True):
            status, actual = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), None
            with contextlib.suppress(OSError):
                actual = read_file(cluster.get_path(0, variant))
            print(f"{variant}: exit_status={status}, data expected={NEW_DATA!r} actual={actual!r}")
            has_violation |= status == 0 and actual == OLD_DATA
    return int(has_violation)


if __name__ == "__main__":
    exit_with_verdict(main)
