"""A store that a hole punch discards fails the writer's msync, also after another fsync.

The writer waits until its mapping shows the hole, and stores to it. The process that has punched
calls fsync on its own descriptor before the writer's msync. --control omits that fsync.
"""

import ctypes
import mmap
import os
import sys
from multiprocessing.connection import Connection

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file, write_file
from regressions.mapping.exit_hides_lost_stores import start_process
from shared_mapping import libc, map_file
from uncommitted_changes import get_error

PUNCH_MODE, MS_SYNC, HOLE_SIZE, DURATION = 3, 4, 100, 20


def store_to_hole(path: str, connection: Connection) -> None:
    mapping = map_file(os.open(path, os.O_RDWR), mmap.PAGESIZE)
    connection.send(mapping[0])
    while mapping[0] != b"\0":
        pass
    mapping[0] = b"\2"
    connection.send("stored")
    connection.recv()
    connection.send(libc.msync(mapping, mmap.PAGESIZE, MS_SYNC))


def is_loss_hidden(path: str) -> bool:
    write_file(path, b"\1" * mmap.PAGESIZE)
    writer, connection = start_process(store_to_hole, path)
    descriptor = os.open(path, os.O_RDWR)
    hole = ctypes.c_long(0), ctypes.c_long(HOLE_SIZE)
    assert libc.fallocate(descriptor, PUNCH_MODE, *hole) == 0, "the punch failed"
    connection.recv()
    if "--control" not in sys.argv:
        get_error(os.fsync, descriptor)
    connection.send("synchronize")
    has_succeeded = connection.recv() == 0
    writer.join()
    os.close(descriptor)
    return has_succeeded and read_file(path)[0] != 2


def main() -> int:
    with Cluster(1) as cluster:
        deadline, round_count, actual = get_time() + DURATION, 0, False
        while not actual and get_time() < deadline:
            round_count += 1
            actual = is_loss_hidden(cluster.get_path(0, str(round_count)))
    print(f"msync succeeded for a lost store: expected=False {actual=} {round_count=}")
    return int(actual)


if __name__ == "__main__":
    exit_with_verdict(main)
