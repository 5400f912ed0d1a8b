"""RENAME_NOREPLACE gives no EEXIST if its source and its target have never existed together.

Node 1 has cached the source, and is paused and evicted during the lookup of the target. Node 0
removes the source, and then creates the target. --control omits that creation.
"""

import ctypes
import errno
import os
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict
from uncommitted_changes import evict_node, start_call

AT_FDCWD, RENAME_NOREPLACE, NAME_CACHE_DURATION_S = -100, 1, 11


def rename_file(source: str, target: str) -> str:
    libc = ctypes.CDLL(None, use_errno=True)
    result = libc.renameat2(AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), RENAME_NOREPLACE)
    return errno.errorcode[ctypes.get_errno()] if result else "success"


def main() -> int:
    with ControlledCluster(3, arguments=("-o", "hard")) as cluster:
        os.mknod(cluster.get_path(0, "source"))
        source, target = (cluster.get_path(1, name) for name in ("source", "target"))
        for delay in (NAME_CACHE_DURATION_S, 0):
            for _ in range(200):
                os.stat(source)
            time.sleep(delay)
        cluster.control_node(1, "pause")
        call = start_call(rename_file, source, target)
        evict_node(cluster, 1)
        os.unlink(cluster.get_path(0, "source"))
        if "--control" not in sys.argv:
            os.mknod(cluster.get_path(0, "target"))
        cluster.control_node(1, "resume")
        actual = call.result(120)
    print(f"rename: expected=ENOENT {actual=}")
    return int(actual != "ENOENT")


if __name__ == "__main__":
    exit_with_verdict(main)
