"""Lost stores block the rename of each directory with a link, also if that is from disk format 1.

Release 1.3.1 links a file on format 1, and this one converts the volume. Node 1 then loses stores
to the file, and node 0 renames both directories. --control makes the link after the conversion.
"""

import errno
import os
import sys

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, write_file
from releases import FORMAT_1_ARGUMENTS, convert_offline
from uncommitted_changes import evict_node, get_error, hold_stores

DIRECTORIES = ("output", "cache")


def main() -> int:
    with ControlledCluster(3, arguments=FORMAT_1_ARGUMENTS) as cluster:
        root, is_control = cluster.get_path(0), "--control" in sys.argv
        for name in DIRECTORIES:
            os.mkdir(f"{root}/{name}")
        write_file(f"{root}/output/frame", b"p" * 16 * KIB)
        if not is_control:
            os.link(f"{root}/output/frame", f"{root}/cache/frame")
        convert_offline(cluster)
        if is_control:
            os.link(f"{root}/output/frame", f"{root}/cache/frame")
        with hold_stores(cluster, "output/frame"):
            evict_node(cluster, 1)
        os.listdir(cluster.get_path(1))  # Returns once the node has recorded its losses.
        actual = {
            name: get_error(os.rename, f"{root}/{name}", f"{root}/{name}.done")
            for name in DIRECTORIES
        }
    expected = dict.fromkeys(DIRECTORIES, errno.EIO)
    print(f"errno of the directory rename: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
