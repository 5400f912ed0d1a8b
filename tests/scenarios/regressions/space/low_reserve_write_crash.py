"""On a full volume with a low reserve, writes to preallocated blocks succeed.

Node 0 preallocates many ranges of one file, fills the volume, and uses FALLOC_FL_ZERO_RANGE on
other files until that gives ENOSPC. Node 1 then writes to the preallocated ranges, from the last to
the first. Each write must succeed (SPC-3). The control omits the FALLOC_FL_ZERO_RANGE calls.
"""

import contextlib
import ctypes
import errno
import os
import sys
from collections.abc import Iterator

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv
BLOCK_SIZE = 4 * KIB
RANGE_COUNT = 260  # More than the 203 extents of one leaf.
SMALL_FILE_COUNT = 400
SMALL_FILE_BLOCK_COUNT = 20  # More than the 18 extents of an inode.
FALLOC_FL_ZERO_RANGE = 0x10
libc = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def ignore_enospc() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def zero_odd_blocks(path: str) -> None:
    with open(path, "r+b", buffering=0) as file:
        for block in range(1, SMALL_FILE_BLOCK_COUNT, 2):
            if libc.fallocate(
                file.fileno(),
                FALLOC_FL_ZERO_RANGE,
                ctypes.c_long(block * BLOCK_SIZE),
                ctypes.c_long(BLOCK_SIZE),
            ):
                raise OSError(ctypes.get_errno(), f"fallocate of block {block} in {path}")


def prepare_volume(cluster: Cluster) -> None:
    with open(cluster.get_path(0, "preallocated"), "wb") as file:
        for index in range(1, RANGE_COUNT + 1):
            os.posix_fallocate(file.fileno(), index * MIB - 2 * BLOCK_SIZE, 4 * BLOCK_SIZE)
    for index in range(SMALL_FILE_COUNT):
        write_file(cluster.get_path(0, f"small{index}"), b"s" * SMALL_FILE_BLOCK_COUNT * BLOCK_SIZE)
    with open(cluster.get_path(0, "filler"), "wb", buffering=0) as file:
        for size in (MIB // 2, BLOCK_SIZE):
            with ignore_enospc():
                while True:
                    file.write(b"f" * size)
    with ignore_enospc():
        for index in range(0 if IS_CONTROL else SMALL_FILE_COUNT):
            zero_odd_blocks(cluster.get_path(0, f"small{index}"))


def run_test() -> int:
    with Cluster(2, "96M", ["--disk-latency", "100us"]) as cluster:
        prepare_volume(cluster)
        write_count, error_name = 0, "no error"
        with open(cluster.get_path(1, "preallocated"), "r+b", buffering=0) as file:
            try:
                for index in range(RANGE_COUNT, 0, -1):
                    os.pwrite(file.fileno(), b"w" * BLOCK_SIZE, index * MIB)
                    write_count += 1
            except OSError as error:
                error_name = errno.errorcode[error.errno]
                print(read_file(f"{cluster.directory}/logs/node-1.log").decode()[-1500:])
    print(f"expected {RANGE_COUNT} successful writes, actual {write_count} and {error_name}")
    return 0 if write_count == RANGE_COUNT else 1


if __name__ == "__main__":
    exit_with_verdict(run_test)
