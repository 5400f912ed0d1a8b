"""A directory that another node has removed is freed despite an inotify watch.

The watching node finds the name gone before it closes the directory. --control omits the watch.
"""

import ctypes
import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time, run_rollfs

DIRECTORY_COUNT, RECLAIM_TIMEOUT_S, IN_DELETE_SELF = 10, 30, 0x400


def count_orphans(cluster: Cluster) -> int:
    lines = run_rollfs("orphans", cluster.get_path(0)).stdout.splitlines()
    return sum(line[:1].isdigit() for line in lines)


def main() -> int:
    libc = ctypes.CDLL(None)
    with Cluster(2) as cluster, open(libc.inotify_init1(os.O_CLOEXEC), "rb") as watcher:
        for index in range(DIRECTORY_COUNT):
            path = cluster.get_path(1, f"job{index}")
            os.mkdir(path)
            descriptor = os.open(path, os.O_RDONLY)
            if "--control" not in sys.argv:
                watch = libc.inotify_add_watch(watcher.fileno(), path.encode(), IN_DELETE_SELF)
                assert watch >= 0, f"inotify_add_watch of path={path} failed"
            os.rmdir(cluster.get_path(0, f"job{index}"))
            assert not os.path.exists(path), f"path={path} exists after its rmdir"
            os.close(descriptor)
        deadline = get_time() + RECLAIM_TIMEOUT_S
        while (orphan_count := count_orphans(cluster)) and get_time() < deadline:
            time.sleep(1)
    print(f"allocated directories of {DIRECTORY_COUNT} removed: expected 0, actual {orphan_count}")
    return int(orphan_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
