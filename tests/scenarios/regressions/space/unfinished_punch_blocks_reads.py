"""A hole punch on a full volume with a snapshot leaves the rest of its file readable.

Two files with 110,000 extents each are in a snapshot, and the volume is full. Small punches lower
the reserve until one gives ENOSPC. One punch then covers most of the other file, and node 1 reads
that file. --control omits the small punches.
"""

import contextlib
import ctypes
import errno
import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor, wait

from fault_cluster import KIB, MIB, ControlledCluster, exit_with_verdict, run_rollfs

BLOCK_SIZE = 4 * KIB
BLOCK_COUNT = 110_000
PUNCH_MODE = 3  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
READ_TIMEOUT = 30
LIBC = ctypes.CDLL(None, use_errno=True)


def change_range(descriptor: int, mode: int, offset: int, size: int) -> str:
    result = LIBC.fallocate(descriptor, mode, ctypes.c_long(offset), ctypes.c_long(size))
    return errno.errorcode[ctypes.get_errno()] if result else "OK"


def inspect_file(path: str) -> tuple[bytes, bytes, bytes, int, int] | str:
    """Returns the bytes around each end of the hole and in it, and the offsets of those ends."""
    try:
        with open(path, "rb", buffering=0) as file:
            descriptor = file.fileno()
            hole_end = (BLOCK_COUNT - 1) * BLOCK_SIZE
            return (
                os.pread(descriptor, 2, BLOCK_SIZE - 1),
                os.pread(descriptor, 2, hole_end - (2 * BLOCK_SIZE)),
                os.pread(descriptor, 2, hole_end - 1),
                file.seek(0, os.SEEK_HOLE) // BLOCK_SIZE,
                file.seek(BLOCK_SIZE, os.SEEK_DATA) // BLOCK_SIZE,
            )
    except OSError as error:
        return errno.errorcode[error.errno]


def main() -> int:
    arguments = ["--disk-latency", "0us", "--network-rtt", "0us", "-o", "durability=close"]
    with ControlledCluster(2, "1G", arguments) as cluster, contextlib.ExitStack() as stack:
        large, small, filler = (
            stack.enter_context(open(cluster.get_path(0, name), "w+b", buffering=0)).fileno()
            for name in ("large", "small", "filler")
        )
        for block in random.Random(1).sample(range(BLOCK_COUNT), BLOCK_COUNT):
            for descriptor in (large, small):
                os.pwrite(descriptor, b"x" * BLOCK_SIZE, block * BLOCK_SIZE)
        cluster.controller.apply(run_rollfs, ("snapshot", "create", cluster.get_path(0), "daily"))
        for size in (8 * MIB, 256 * KIB, BLOCK_SIZE):
            while change_range(filler, 0, os.fstat(filler).st_size, size) == "OK":
                pass
        for block in range(0 if "--control" in sys.argv else BLOCK_COUNT):
            if change_range(small, PUNCH_MODE, block * BLOCK_SIZE + 100, 100) != "OK":
                break
        executor = stack.enter_context(ThreadPoolExecutor(3))
        size = (BLOCK_COUNT - 2) * BLOCK_SIZE
        punch = executor.submit(change_range, large, PUNCH_MODE, BLOCK_SIZE, size)
        wait([punch], timeout=READ_TIMEOUT)
        read = executor.submit(inspect_file, cluster.get_path(1, "large"))
        wait([read], timeout=READ_TIMEOUT)
        chmod = executor.submit(os.fchmod, filler, 0o600)
        wait([chmod], timeout=READ_TIMEOUT)
        actual = [
            call.exception() or call.result() if call.done() else "no result"
            for call in (punch, read, chmod)
        ]
        cluster.controller.apply(run_rollfs, ("snapshot", "destroy", cluster.get_path(1), "daily"))
    expected = ["OK", (b"x\0", b"\0\0", b"\0x", 1, BLOCK_COUNT - 1), None]
    print(f"punch, reads and chmod: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
