"""Without `-o export`, a handle opens its file also after the kernel has dropped the inode.

A remount drops it. --control mounts with `-o export`.
"""

import ctypes
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, write_file
from regressions.names.handle_opens_removed_file import LIBC, get_handle


def main() -> int:
    with Cluster(1, arguments=("-o", "export") if "--control" in sys.argv else ()) as cluster:
        write_file(cluster.get_path(0, "file"), b"data")
        root = os.open(cluster.get_path(0), os.O_DIRECTORY)
        handle = get_handle(root, "file")
        os.close(root)
        cluster.control_node(0, "stop")
        cluster.control_node(0, "start")
        root = os.open(cluster.get_path(0), os.O_DIRECTORY)
        descriptor = LIBC.open_by_handle_at(root, handle, os.O_RDONLY)
        actual = ctypes.get_errno() if descriptor < 0 else 0
        os.close(root)
        if descriptor >= 0:
            os.close(descriptor)
    print(f"errno of open_by_handle_at: expected=0 {actual=}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
