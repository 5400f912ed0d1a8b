"""A rename gives no EINTR without a signal.

A file has the links "link" and "proc", and node 0 has it open. The second name is also that of an
unrelated mountpoint, /proc. Node 0 calls stat on the first link, node 1 removes it, and node 0
renames another file onto the second. --control names the second link "unused-name".
"""

import ctypes
import errno
import os
import sys
import time
from collections.abc import Callable

from fault_cluster import Cluster, exit_with_verdict, write_file

NAME_CACHE_DURATION = 11


def check_rename(
    cluster: Cluster, name: str, prepare_target: Callable[[str], None] | None = None
) -> int:
    link, source, target = (cluster.get_path(0, f"job/{end}") for end in ("link", "new", name))
    os.mkdir(cluster.get_path(0, "job"))
    write_file(link, b"old")
    write_file(source, b"new")
    os.link(link, target)
    descriptor = os.open(target, os.O_PATH)
    if prepare_target:
        prepare_target(target)
    time.sleep(NAME_CACHE_DURATION)
    os.stat(link)
    os.unlink(cluster.get_path(1, "job/link"))
    has_failed = ctypes.CDLL(None, use_errno=True).rename(source.encode(), target.encode()) != 0
    outcome = errno.errorcode[ctypes.get_errno()] if has_failed else "success"
    os.close(descriptor)
    print(f"rename: expected=success actual={outcome}")
    return int(has_failed)


def main() -> int:
    with Cluster(2) as cluster:
        return check_rename(cluster, "unused-name" if "--control" in sys.argv else "proc")


if __name__ == "__main__":
    exit_with_verdict(main)
