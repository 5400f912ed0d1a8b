"""A recorded loss of stores blocks the rename of the file's directory, also after a hard link.

Node 1 loses stores to `linked/frame`, which has a second link in `cache`, and to `unlinked/frame`,
whose second link was removed before. After its rejoin, node 0 renames both directories. --control
omits the links.
"""

import errno
import os
import sys

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, write_file
from uncommitted_changes import evict_node, get_error, hold_stores

DIRECTORIES = ("linked", "unlinked")


def main() -> int:
    with ControlledCluster(3) as cluster:
        root = cluster.get_path(0)
        os.mkdir(f"{root}/cache")
        for name in DIRECTORIES:
            os.mkdir(f"{root}/{name}")
            write_file(f"{root}/{name}/frame", b"p" * 16 * KIB)
        if "--control" not in sys.argv:
            for name in DIRECTORIES:
                os.link(f"{root}/{name}/frame", f"{root}/cache/{name}")
            os.unlink(f"{root}/cache/unlinked")
        with hold_stores(cluster, *(f"{name}/frame" for name in DIRECTORIES)):
            evict_node(cluster, 1)
        os.listdir(cluster.get_path(1))  # Returns once the node has recorded its losses.
        for name in DIRECTORIES:
            if get_error(os.rename, f"{root}/{name}/frame", f"{root}/frame") != errno.EIO:
                return 2
        actual = {
            name: get_error(os.rename, f"{root}/{name}", f"{root}/{name}.done")
            for name in DIRECTORIES
        }
    expected = dict.fromkeys(DIRECTORIES, errno.EIO)
    print(f"errno of the directory rename: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
