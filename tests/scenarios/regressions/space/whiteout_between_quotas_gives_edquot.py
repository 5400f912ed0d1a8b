"""RENAME_WHITEOUT moves a file out of a tree at its inode limit, since that tree's usage stays.

--control leaves room for one more inode.
"""

import ctypes
import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file

AT_FDCWD, RENAME_WHITEOUT = -100, 4


def main() -> int:
    with Cluster(2) as cluster:
        for name, inode_limit in (("source", 3 if "--control" in sys.argv else 2), ("target", 2)):
            path = cluster.get_path(0, name)
            os.mkdir(path)
            run_rollfs("quota", "set", path, "--path", path, "--inodes", inode_limit)
        source, target = (cluster.get_path(0, f"{name}/file") for name in ("source", "target"))
        write_file(source, b"data")
        libc = ctypes.CDLL(None, use_errno=True)
        start_time = time.monotonic()
        result = libc.renameat2(
            AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), RENAME_WHITEOUT
        )
        actual = ctypes.get_errno() if result else 0
        print(f"errno: expected=0 {actual=}, after {time.monotonic() - start_time:.1f} s")
        run_rollfs("quota", "check", cluster.get_path(0))
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
