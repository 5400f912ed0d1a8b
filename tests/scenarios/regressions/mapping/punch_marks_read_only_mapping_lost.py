"""Hole punches do not mark a file as having lost stores if all its mappings are read-only.

Three readers load from PROT_READ mappings of O_RDWR descriptors, while a job punches holes. Nothing
fails and nobody stores. The job's fsync and rename must succeed. With --control, the readers open
the file with O_RDONLY.
"""

import ctypes
import mmap
import multiprocessing
import os
import random
import sys
from multiprocessing.synchronize import Event

from fault_cluster import KIB, Cluster, exit_with_verdict, get_time, write_file
from shared_mapping import libc
from uncommitted_changes import get_error

SIZE, HOLE_SIZE, READER_COUNT, DURATION = 256 * KIB, 9000, 3, 20
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2


def load_pages(path: str, stop: Event) -> None:
    descriptor = os.open(path, os.O_RDONLY if "--control" in sys.argv else os.O_RDWR)
    with mmap.mmap(descriptor, SIZE, prot=mmap.PROT_READ) as mapping:
        while not stop.is_set():
            mapping.find(b"z")


def main() -> int:
    with Cluster(1) as cluster:
        path, stop = cluster.get_path(0, "file"), multiprocessing.Event()
        write_file(path, b"a" * SIZE)
        readers = [
            multiprocessing.Process(target=load_pages, args=(path, stop))
            for _ in range(READER_COUNT)
        ]
        for reader in readers:
            reader.start()
        descriptor, deadline = os.open(path, os.O_WRONLY), get_time() + DURATION
        mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
        while get_time() < deadline:
            offset = ctypes.c_long(random.randrange(SIZE // 2))
            assert libc.fallocate(descriptor, mode, offset, ctypes.c_long(HOLE_SIZE)) == 0
        stop.set()
        for reader in readers:
            reader.join()
        actual = {
            "rename": get_error(os.rename, path, cluster.get_path(0, "done")),
            "fsync": get_error(os.fsync, descriptor),
            "readers": [reader.exitcode for reader in readers],
        }
        os.close(descriptor)
    expected = {"rename": 0, "fsync": 0, "readers": [0] * READER_COUNT}
    print(f"{expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
