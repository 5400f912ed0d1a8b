"""The descriptor of a symbolic link gives ESTALE after its snapshot is destroyed.

A process reads the link through an O_PATH descriptor, and another node destroys the snapshot.
--control omits that first read.
"""

import errno
import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time, run_rollfs

TIMEOUT = 15


def is_readable(descriptor: int) -> bool:
    try:
        os.readlink("", dir_fd=descriptor)
    except OSError as error:
        if error.errno != errno.ESTALE:
            raise
        return False
    return True


def main() -> int:
    with Cluster(2, size="256M") as cluster:
        os.symlink("target", cluster.get_path(0, "link"))
        run_rollfs("snapshot", "create", cluster.get_path(0), "first")
        path = cluster.get_path(1, ".snapshots/first/link")
        descriptor = os.open(path, os.O_PATH | os.O_NOFOLLOW)
        if "--control" not in sys.argv:
            assert is_readable(descriptor), "readlink gave ESTALE before the destruction"
        run_rollfs("snapshot", "destroy", cluster.get_path(0), "first", "--wait")
        deadline = get_time() + TIMEOUT
        while (has_target := is_readable(descriptor)) and get_time() < deadline:
            time.sleep(0.2)
        os.close(descriptor)
    print(f"link readable {TIMEOUT} s after the destruction: expected=False actual={has_target}")
    return int(has_target)


if __name__ == "__main__":
    exit_with_verdict(main)
