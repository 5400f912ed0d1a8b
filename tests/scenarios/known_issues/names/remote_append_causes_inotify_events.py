"""inotify reports no open, read or close of a file that no process opens, reads or closes.

A process on node 0 stores to a mapping of the file, and node 1 then appends to it. --control omits
the appends.
"""

import ctypes
import mmap
import os
import select
import struct
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, write_file

EVENT_NAMES = {0x1: "IN_ACCESS", 0x10: "IN_CLOSE_NOWRITE", 0x20: "IN_OPEN"}
EVENT_FORMAT, APPEND_COUNT = "iIII", 5
LIBC = ctypes.CDLL(None)


def read_events(watcher: int) -> list[str]:
    """Returns once no event has arrived for 2 s."""
    names = []
    while select.select([watcher], [], [], 2)[0]:
        events = struct.iter_unpack(EVENT_FORMAT, os.read(watcher, mmap.PAGESIZE))
        names += [EVENT_NAMES[mask] for _, mask, _, _ in events]
    return names


def main() -> int:
    with Cluster(2) as cluster:
        path = cluster.get_path(0, "log")
        write_file(cluster.get_path(1, "log"), b"record\n")
        with (
            open(path, "r+b") as file,
            mmap.mmap(file.fileno(), 0) as mapping,
            open(LIBC.inotify_init1(os.O_CLOEXEC), "rb") as watcher,
        ):
            assert mapping[:] == b"record\n", "the mapping has other data"
            assert LIBC.inotify_add_watch(watcher.fileno(), path.encode(), sum(EVENT_NAMES)) > 0
            read_events(watcher.fileno())
            for index in range(APPEND_COUNT):
                mapping[0] = index
                if "--control" not in sys.argv:
                    write_file(cluster.get_path(1, "log"), b"record\n", "ab")
                time.sleep(0.2)
            actual = read_events(watcher.fileno())
    print(f"events on node 0: expected=[] {actual=}")
    return int(bool(actual))


if __name__ == "__main__":
    exit_with_verdict(main)
