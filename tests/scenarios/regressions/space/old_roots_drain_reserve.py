"""On a full volume, overwrites succeed in preallocated files that release 1.2.0 has written.

--control writes the files with the executable under test.
"""

import contextlib
import os
import sys

from fault_cluster import BINARY, KIB, MIB, Cluster, exit_with_verdict, write_file
from releases import convert_offline

BLOCK_SIZE, FILE_COUNT, ROOT_CAPACITY = 4 * KIB, 700, 18


def create_file_with_full_root(path: str) -> None:
    write_file(path, b"a" * BLOCK_SIZE)
    with open(path, "r+b") as file:
        for index in range(1, ROOT_CAPACITY):
            block_count = 2 if index == ROOT_CAPACITY - 1 else 1
            os.posix_fallocate(file.fileno(), 2 * index * BLOCK_SIZE, block_count * BLOCK_SIZE)


def main() -> int:
    writer = BINARY if "--control" in sys.argv else os.environ["ROLLFS_1_2_0_BINARY"]
    with Cluster(1, "128M", ["--binary", writer, "--disk-latency", "0us"]) as cluster:
        sizes = {cluster.get_path(0, str(index)): BLOCK_SIZE for index in range(FILE_COUNT)}
        for path in sizes:
            create_file_with_full_root(path)
        write_file(cluster.get_path(0, "plain"), b"a" * MIB)
        sizes[cluster.get_path(0, "plain")] = MIB // 2
        convert_offline(cluster)
        with open(cluster.get_path(0, "filler"), "wb", buffering=0) as filler:
            for size in (MIB // 2, BLOCK_SIZE):
                with contextlib.suppress(OSError):
                    while True:
                        filler.write(b"f" * size)
        errors = {}
        for path, size in sizes.items():
            try:
                write_file(path, b"b" * size, "r+b")
            except OSError as error:
                errors[os.path.basename(path)] = error.strerror
    print(f"overwrites: expected no error, actual {errors}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
