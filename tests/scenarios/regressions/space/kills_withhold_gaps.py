"""Each failure of a node withholds at most 128 MiB, also after several within one hour.

Node 1 frees 500 blocks that are spread over a volume of 64 GiB, as the removal or the overwrite of
small files does, and is killed. That happens 6 times. Node 0 then empties the volume, and allocates
the space that statfs shows. --control kills node 1 without freeing blocks.
"""

import contextlib
import ctypes
import os
import random
import sys
import time

from fault_cluster import KIB, MIB, ControlledCluster, exit_with_verdict

BLOCK_SIZE = 4 * KIB
FILE_SIZE = 60_000 * MIB
KILL_COUNT = 6
FREED_BLOCK_COUNT = 500
MAX_WITHHELD_SIZE = 128 * MIB
ALLOCATION_SIZE = 32 * MIB
PUNCH_HOLE_MODE = 3


def free_blocks(path: str, count: int, generator: random.Random) -> None:
    libc = ctypes.CDLL(None)
    with open(path, "r+b") as file:
        for block in generator.sample(range(FILE_SIZE // BLOCK_SIZE), count):
            arguments = (ctypes.c_long(block * BLOCK_SIZE), ctypes.c_long(BLOCK_SIZE))
            assert libc.fallocate(file.fileno(), PUNCH_HOLE_MODE, *arguments) == 0


def allocate_all_space(path: str) -> None:
    with open(path, "wb") as file, contextlib.suppress(OSError):
        for offset in range(0, 2 * FILE_SIZE, ALLOCATION_SIZE):
            os.posix_fallocate(file.fileno(), offset, ALLOCATION_SIZE)


def main() -> int:
    generator = random.Random(1)
    freed_count = 0 if "--control" in sys.argv else FREED_BLOCK_COUNT
    with ControlledCluster(2, "64G", ["--disk-latency", "0us"]) as cluster:
        with open(cluster.get_path(0, "old"), "wb") as file:
            os.posix_fallocate(file.fileno(), 0, FILE_SIZE)
        for _ in range(KILL_COUNT):
            free_blocks(cluster.get_path(1, "old"), freed_count, generator)
            time.sleep(1)
            cluster.control_node(1, "kill")
            cluster.control_node(1, "start")
            print("withheld ranges:", cluster.wait_until_healthy()[0]["withheld_range_count"])
        os.truncate(cluster.get_path(0, "old"), 0)
        time.sleep(3)
        allocate_all_space(cluster.get_path(0, "new"))
        usage = os.statvfs(cluster.get_path(0))
    unusable_size = usage.f_bavail * usage.f_frsize
    limit = KILL_COUNT * MAX_WITHHELD_SIZE + ALLOCATION_SIZE
    print(f"free MiB at ENOSPC: expected<={limit // MIB} actual={unusable_size // MIB}")
    return int(unusable_size > limit)


if __name__ == "__main__":
    exit_with_verdict(main)
