"""Hole punches fail no msync or fsync unless a writable mapping uses their range meanwhile.

In one file, a process stores to the pages beside the hole, and the hole is used after each punch.
Another file has no mapping, and sendfile reads its hole during the punches.
"""

import ctypes
import mmap
import multiprocessing
import os
from collections.abc import Callable

from fault_cluster import Cluster, exit_with_verdict, write_file
from shared_mapping import libc

PAGE_SIZE, PUNCH_MODE, PUNCH_COUNT = mmap.PAGESIZE, 3, 30
SIZE, HOLE_OFFSET, HOLE_SIZE = 64 * PAGE_SIZE, 16 * PAGE_SIZE, 8 * PAGE_SIZE


def punch_beside(descriptor: int, action: Callable[[], object], fill: Callable[[], object]) -> None:
    is_finished = multiprocessing.Event()

    def repeat_action() -> None:
        while not is_finished.wait(0.001):
            action()

    process = multiprocessing.Process(target=repeat_action, daemon=True)
    process.start()
    try:
        for _ in range(PUNCH_COUNT):
            arguments = ctypes.c_long(HOLE_OFFSET), ctypes.c_long(HOLE_SIZE)
            assert libc.fallocate(descriptor, PUNCH_MODE, *arguments) == 0, "the punch failed"
            fill()
            os.fsync(descriptor)
            assert os.pread(descriptor, 2, HOLE_OFFSET) == b"x\0", "the hole has wrong data"
    finally:
        is_finished.set()
        process.join()
    assert process.exitcode == 0, f"the concurrent process has exit_status={process.exitcode}"


def main() -> int:
    with Cluster(1) as cluster:
        paths = [cluster.get_path(0, name) for name in ("mapped", "copied")]
        for path in paths:
            write_file(path, b"o" * SIZE)
        try:
            with open(paths[0], "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:

                def store_bytes(*offsets: int) -> None:
                    for offset in offsets:
                        mapping[offset] = ord("x")

                punch_beside(
                    file.fileno(),
                    lambda: store_bytes(HOLE_OFFSET - 1, HOLE_OFFSET + HOLE_SIZE),
                    lambda: store_bytes(HOLE_OFFSET),
                )
            with open(paths[1], "r+b") as file, open(os.devnull, "wb") as target:
                punch_beside(
                    file.fileno(),
                    lambda: os.sendfile(target.fileno(), file.fileno(), HOLE_OFFSET, PAGE_SIZE),
                    lambda: os.pwrite(file.fileno(), b"x", HOLE_OFFSET),
                )
        except OSError as error:
            print(f"fsync of {file.name}: expected success, actual {error.strerror}")
            return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
