"""Overwrites succeed on a full volume after writes to blocks reserved past the end of files.

Each such write splits an extent in a full inode, and keeps a block of the reserve. --control omits
those writes.
"""

import ctypes
import errno
import os
import sys

from fault_cluster import (
    KIB,
    MIB,
    Cluster,
    exit_with_verdict,
    write_file,
)

IS_CONTROL = "--control" in sys.argv
BLOCK_SIZE, FILE_COUNT, WRITTEN_EXTENT_COUNT, FALLOC_FL_KEEP_SIZE = 4 * KIB, 600, 17, 1
RESERVED_OFFSET = 2 * WRITTEN_EXTENT_COUNT * BLOCK_SIZE
libc = ctypes.CDLL(None, use_errno=True)


def try_write(path: str, data: bytes, offset: int) -> bool:
    """Returns False after ENOSPC or a short write."""
    with open(path, "r+b", buffering=0) as file:
        try:
            return os.pwrite(file.fileno(), data, offset) == len(data)
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
            return False


def run_test() -> int:
    with Cluster(1, "96M", ["--disk-latency", "0us"]) as cluster:
        paths, filler = (
            [cluster.get_path(0, f"file{index}") for index in range(FILE_COUNT)],
            cluster.get_path(0, "filler"),
        )
        for path in paths:
            with open(path, "wb", buffering=0) as file:
                for index in range(WRITTEN_EXTENT_COUNT):
                    os.pwrite(file.fileno(), b"s" * BLOCK_SIZE, 2 * index * BLOCK_SIZE)
                assert (
                    libc.fallocate(
                        file.fileno(),
                        FALLOC_FL_KEEP_SIZE,
                        ctypes.c_long(RESERVED_OFFSET),
                        ctypes.c_long(2 * BLOCK_SIZE),
                    )
                    == 0
                ), f"fallocate of {path} failed"
        write_file(filler, b"f" * MIB)
        for size in (MIB // 2, BLOCK_SIZE):
            while try_write(filler, b"f" * size, os.stat(filler).st_size):
                pass
        failure_count = (
            0
            if IS_CONTROL
            else sum(not try_write(path, b"a" * BLOCK_SIZE, RESERVED_OFFSET) for path in paths)
        )
        failed_sizes = [
            size for size in (BLOCK_SIZE, 64 * KIB, MIB) if not try_write(filler, b"o" * size, 0)
        ]
        try:
            unlink_result = os.unlink(filler) or "success"
        except OSError as error:
            unlink_result = errno.errorcode[error.errno]
    print(
        "expected no ENOSPC, "
        f"actual {failure_count} in writes to reserved blocks, overwrites of sizes {failed_sizes}, "
        f"unlink: {unlink_result}"
    )
    return int(bool(failure_count or failed_sizes or unlink_result != "success"))


if __name__ == "__main__":
    exit_with_verdict(run_test)
