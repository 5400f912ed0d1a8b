"""FALLOC_FL_PUNCH_HOLE succeeds on a full volume after FALLOC_FL_ZERO_RANGE has failed.

Only the failure of the hole punch counts. --control does not fill the volume.
"""

import contextlib
import ctypes
import errno
import sys
from collections.abc import Iterable

from fault_cluster import (
    KIB,
    MIB,
    Cluster,
    exit_with_verdict,
    write_file,
)

IS_CONTROL = "--control" in sys.argv
BLOCK_SIZE, FILE_COUNT, BLOCKS_PER_FILE, PUNCH_HOLE, ZERO_RANGE = 4 * KIB, 400, 22, 0x3, 0x10
libc = ctypes.CDLL(None, use_errno=True)


def try_fallocate(path: str, mode: int, blocks: Iterable[int]) -> bool:
    with open(path, "r+b", buffering=0) as file:
        return all(
            libc.fallocate(
                file.fileno(), mode, ctypes.c_long(block * BLOCK_SIZE), ctypes.c_long(BLOCK_SIZE)
            )
            == 0
            for block in blocks
        )


def run_test() -> int:
    with Cluster(1, "96M", ["--disk-latency", "0us"]) as cluster:
        paths, target = (
            [cluster.get_path(0, f"file{index}") for index in range(FILE_COUNT)],
            cluster.get_path(0, "target"),
        )
        for path in paths:
            write_file(path, b"s" * BLOCKS_PER_FILE * BLOCK_SIZE)
        write_file(target, b"t" * MIB)
        with open(cluster.get_path(0, "filler"), "wb", buffering=0) as filler:
            for size in () if IS_CONTROL else (MIB // 2, BLOCK_SIZE):
                with contextlib.suppress(OSError):
                    while True:
                        filler.write(b"f" * size)
        failure_count = sum(
            not try_fallocate(path, ZERO_RANGE, range(1, BLOCKS_PER_FILE, 2)) for path in paths
        )
        result = (
            "success"
            if try_fallocate(target, PUNCH_HOLE, [5])
            else errno.errorcode[ctypes.get_errno()]
        )
    print(
        f"hole punch after {failure_count} failed FALLOC_FL_ZERO_RANGE calls: expected success, "
        f"actual {result}"
    )
    return int(result != "success")


if __name__ == "__main__":
    exit_with_verdict(run_test)
