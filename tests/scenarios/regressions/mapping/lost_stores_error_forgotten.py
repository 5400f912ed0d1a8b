"""The pending EIO of lost stores survives a tree walk.

A job stores to a mapping, the daemon crashes, and the job exits with status 0. The node then looks
up other files. The next fsync or rename of the frame must fail (MAP-5). --control omits the
lookups.
"""

import errno
import mmap
import multiprocessing
import os
import sys
import time
from multiprocessing.synchronize import Barrier

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv
FILE_COUNT = 20_000


def render_frame(path: str, barrier: Barrier) -> None:
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, MIB)
    mapping[:] = b"x" * MIB
    barrier.wait(60)
    barrier.wait(60)
    os._exit(0)


def run_test() -> int:
    with Cluster(2, arguments=["--disk-latency", "100us", "-o", "cache_size=16M"]) as cluster:
        os.mkdir(cluster.get_path(0, "assets"))
        for index in range(FILE_COUNT):
            os.mknod(cluster.get_path(0, f"assets/{index}"))
        path, barrier = cluster.get_path(1, "frame.tmp"), multiprocessing.Barrier(2)
        write_file(path, bytes(MIB))
        job = multiprocessing.Process(target=render_frame, args=(path, barrier), daemon=True)
        job.start()
        barrier.wait(60)
        cluster.control_node(1, "crash")
        time.sleep(2)
        cluster.wait_until_healthy()
        barrier.wait(60)
        job.join(60)
        for index in range(0 if IS_CONTROL else FILE_COUNT):
            os.stat(cluster.get_path(1, f"assets/{index}"))
        time.sleep(2)
        try:
            write_file(path, b"", "r+b")
            os.rename(path, cluster.get_path(1, "frame"))
        except OSError as error:
            print(f"expected an error or a complete frame, actual {errno.errorcode[error.errno]}")
            return 0
        byte_count = read_file(cluster.get_path(0, "frame")).count(b"x")
    print(
        f"fsync and rename succeeded, exitcode={job.exitcode}: expected {MIB} stored bytes, "
        f"actual {byte_count}"
    )
    return int(job.exitcode == 0 and byte_count != MIB)


if __name__ == "__main__":
    exit_with_verdict(run_test)
