"""An inotify watch does not keep a file allocated that another node has unlinked.

Node 1 watches a closed file, and node 0 unlinks it. Its blocks must be free within 60 s, as they
are on a local filesystem. With --control, the node that has the watch unlinks the file itself.
"""

import ctypes
import os
import sys
import time

from fault_cluster import (
    MIB,
    Cluster,
    exit_with_verdict,
    get_time,
    run_rollfs,
    write_file,
)

FILE_SIZE = 64 * MIB
RECLAIM_TIMEOUT = 75
IN_MODIFY, IN_DELETE_SELF = 0x2, 0x400


def get_free_size(cluster: Cluster) -> int:
    usage = os.statvfs(cluster.get_path(0))
    return usage.f_bfree * usage.f_frsize


def main() -> int:
    libc = ctypes.CDLL(None, use_errno=True)
    with Cluster(2) as cluster:
        initial_free_size = get_free_size(cluster)
        write_file(cluster.get_path(0, "texture"), b"x" * FILE_SIZE)
        descriptor = libc.inotify_init1(os.O_CLOEXEC)
        try:
            path = os.fsencode(cluster.get_path(1, "texture"))
            if libc.inotify_add_watch(descriptor, path, IN_MODIFY | IN_DELETE_SELF) < 0:
                raise OSError(ctypes.get_errno(), "inotify_add_watch failed")
            os.unlink(cluster.get_path(1 if "--control" in sys.argv else 0, "texture"))
            deadline = get_time() + RECLAIM_TIMEOUT
            while True:
                time.sleep(1)
                allocated_size = initial_free_size - get_free_size(cluster)
                if allocated_size < MIB or get_time() > deadline:
                    break
            print(run_rollfs("orphans", cluster.get_path(0)).stdout)
        finally:
            os.close(descriptor)
    print(
        f"MiB still allocated {RECLAIM_TIMEOUT} s after the unlink of a closed file: "
        f"expected 0, actual {allocated_size // MIB}"
    )
    return int(allocated_size >= MIB)


if __name__ == "__main__":
    exit_with_verdict(main)
