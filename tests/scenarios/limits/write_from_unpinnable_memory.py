"""A write gives EFAULT and changes nothing if the kernel cannot pin its valid buffer.

The buffer is the ring of a perf event, as in `perf record`, or else a memfd_secret mapping.
"""

import ctypes
import errno
import mmap
import os
import struct

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file

SYS_PERF_EVENT_OPEN, SYS_MEMFD_SECRET, BUFFER_SIZE = 298, 447, 8192
PERF_TYPE_SOFTWARE, PERF_ATTRIBUTE_SIZE = 1, 64


def map_unpinnable_memory() -> mmap.mmap:
    libc = ctypes.CDLL(None)
    attributes = struct.pack("II", PERF_TYPE_SOFTWARE, PERF_ATTRIBUTE_SIZE).ljust(
        PERF_ATTRIBUTE_SIZE, b"\0"
    )
    descriptor = libc.syscall(SYS_PERF_EVENT_OPEN, attributes, 0, -1, -1, ctypes.c_long(0))
    if descriptor < 0:
        descriptor = libc.syscall(SYS_MEMFD_SECRET, 0)
        os.ftruncate(descriptor, BUFFER_SIZE)
    return mmap.mmap(descriptor, BUFFER_SIZE)


def write_unpinnable_memory() -> tuple[int, bytes]:
    with Cluster(1) as cluster, map_unpinnable_memory() as buffer:
        write_file(f"{cluster.directory}/local-output", buffer)
        path, error_code = cluster.get_path(0, "output"), 0
        write_file(path, b"old")
        try:
            write_file(path, buffer, "r+b")
        except OSError as error:
            error_code = error.errno
        content = read_file(path)
    return error_code, content


def main() -> int:
    error_code, content = write_unpinnable_memory()
    print(f"expected EFAULT and the old content, actual {error_code=} and {content[:10]}")
    return int((error_code, content) != (errno.EFAULT, b"old"))


if __name__ == "__main__":
    exit_with_verdict(main)
