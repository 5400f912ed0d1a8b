"""A store that follows the load of a hole punch's zeros survives, or msync fails (MAP-1, DUR-8).

A process waits until its mapping shows the hole, and stores to it. In every second round, the hole
covers only a part of that page. With --control, it first waits for the return of fallocate.
"""

import ctypes
import errno
import mmap
import multiprocessing
import os
import sys

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, write_file
from shared_mapping import libc

SIZE, PUNCH_MODE, DURATION_S = 16 * MIB, 3, 10


def store_to_hole(mapping: mmap.mmap, has_returned: mmap.mmap) -> None:
    while mapping[-2] != 0 or ("--control" in sys.argv and not has_returned[0]):
        pass
    mapping[-2] = 2
    try:
        mapping.flush()
    except OSError as error:
        os._exit(error.errno)


def main(accepts_eio: bool = True) -> int:
    with Cluster(1) as cluster:
        path = cluster.get_path(0, "ring")
        write_file(path, bytes(SIZE))
        deadline, lost_count, round_count = get_time() + DURATION_S, 0, 0
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), SIZE) as mapping:
            while get_time() < deadline:
                os.pwrite(file.fileno(), b"\1" * SIZE, 0)
                has_returned = mmap.mmap(-1, 1)
                writer = multiprocessing.Process(
                    target=store_to_hole, args=(mapping, has_returned), daemon=True
                )
                writer.start()
                assert all(mapping[:: mmap.PAGESIZE]), "the file has a hole before the punch"
                offset, length = ctypes.c_long(0), ctypes.c_long(SIZE - round_count % 2)
                assert libc.fallocate(file.fileno(), PUNCH_MODE, offset, length) == 0
                has_returned[0] = 1
                writer.join()
                assert writer.exitcode in (0, errno.EIO), f"unexpected {writer.exitcode=}"
                round_count += 1
                must_survive = writer.exitcode == 0 or not accepts_eio
                lost_count += must_survive and os.pread(file.fileno(), 1, SIZE - 2) != b"\2"
    print(f"lost stores: expected 0, actual {lost_count} with {round_count=}")
    return int(lost_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
