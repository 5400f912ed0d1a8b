"""On a full, converted volume, appends to blocks that release 1.2.0 has preallocated succeed.

So does a large overwrite afterward.
"""

import contextlib
import ctypes
import os

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict, write_file
from releases import convert_offline

BLOCK_SIZE, FILE_COUNT, ROOT_CAPACITY, KEEP_SIZE = 4 * KIB, 700, 18, 1
libc = ctypes.CDLL(None, use_errno=True)


def create_file_with_full_root(path: str) -> None:
    with open(path, "wb") as file:
        for index in range(ROOT_CAPACITY - 1):
            os.posix_fallocate(file.fileno(), 2 * index * BLOCK_SIZE, BLOCK_SIZE)
        size = file.truncate(2 * ROOT_CAPACITY * BLOCK_SIZE)
        offset, length = ctypes.c_long(size), ctypes.c_long(2 * BLOCK_SIZE)
        assert libc.fallocate(file.fileno(), KEEP_SIZE, offset, length) == 0


def run_test() -> int:
    options = ["--binary", os.environ["ROLLFS_1_2_0_BINARY"], "--disk-latency", "0us"]
    with Cluster(1, "128M", options) as cluster:
        paths = [cluster.get_path(0, str(index)) for index in range(FILE_COUNT)]
        for path in paths:
            create_file_with_full_root(path)
        write_file(cluster.get_path(0, "plain"), b"a" * MIB)
        convert_offline(cluster)
        with open(cluster.get_path(0, "filler"), "wb", buffering=0) as filler:
            for size in (MIB // 2, BLOCK_SIZE):
                with contextlib.suppress(OSError):
                    while True:
                        filler.write(b"f" * size)
        try:
            for path in paths:
                write_file(path, b"b", "ab")
            write_file(cluster.get_path(0, "plain"), b"b" * MIB, "r+b")
        except OSError as error:
            print(f"expected no error, actual {error}")
            return 1
    assert cluster.fsck_result is not None
    return int(cluster.fsck_result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
