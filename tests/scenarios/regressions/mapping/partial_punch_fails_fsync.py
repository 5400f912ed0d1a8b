"""A punch of part of a mapped page fails no fsync if a process only loads its other bytes."""

import contextlib
import ctypes
import mmap
import multiprocessing
import os
from collections.abc import Callable

from fault_cluster import Cluster, exit_with_verdict, get_time, write_file
from shared_mapping import libc, map_file, unmap_file
from uncommitted_changes import get_error

PUNCH_MODE, HOLE_SIZE, DURATION = 3, 100, 15


def repeat_load(mapping: ctypes.Array) -> None:
    while mapping[-1] == b"x":
        pass


def main(use_mapping: Callable[[ctypes.Array], None] = repeat_load) -> int:
    with Cluster(1) as cluster:
        write_file(cluster.get_path(0, "table"), b"x" * mmap.PAGESIZE)
        descriptor = os.open(cluster.get_path(0, "table"), os.O_RDWR)
        mapping = map_file(descriptor, mmap.PAGESIZE)
        reader = multiprocessing.Process(target=use_mapping, args=(mapping,), daemon=True)
        reader.start()
        deadline, actual = get_time() + DURATION, 0
        while actual == 0 and get_time() < deadline:
            hole = ctypes.c_long(0), ctypes.c_long(HOLE_SIZE)
            result = libc.fallocate(descriptor, PUNCH_MODE, *hole)
            actual = get_error(os.fsync, descriptor)
            assert result == 0 or actual, "the punch failed"
        reader.kill()
        reader.join()
        unmap_file(mapping)
        with contextlib.suppress(OSError):
            os.close(descriptor)
    print(f"errno of fsync: expected=0 {actual=}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
