"""Shows that a plain write fails with EFAULT if its buffer is valid memory that the kernel cannot
pin.

The buffer is the ring of a perf event, as in `perf record`, or else a memfd_secret mapping. The
same write succeeds on tmpfs. The control copies the buffer to the heap first.
"""

import ctypes
import errno
import mmap
import os
import struct
import sys

from fault_cluster import Cluster, exit_with_verdict, write_file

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


def run_test(is_control: bool) -> str:
    with Cluster(1) as cluster, map_unpinnable_memory() as buffer:
        write_file(f"{cluster.directory}/local-output", buffer)
        try:
            write_file(cluster.get_path(0, "output"), bytes(buffer) if is_control else buffer)
        except OSError as error:
            return errno.errorcode[error.errno]
    return "success"


def main() -> int:
    result = run_test("--control" in sys.argv)
    print(f"write of size={BUFFER_SIZE} without O_DIRECT: expected=success actual={result}")
    return int(result != "success")


if __name__ == "__main__":
    exit_with_verdict(main)
