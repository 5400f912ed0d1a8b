"""Lost stores block the rename of each directory with a link, also if release 1.3.0 has made it.

--control makes the link with this release.
"""

import errno
import os
import sys

from fault_cluster import BINARY, KIB, ControlledCluster, exit_with_verdict, write_file
from releases import convert_offline
from uncommitted_changes import evict_node, get_error, hold_stores


def main() -> int:
    binary = BINARY if "--control" in sys.argv else os.environ["ROLLFS_1_3_0_BINARY"]
    with ControlledCluster(3, arguments=("--binary", binary)) as cluster:
        root = cluster.get_path(0)
        for name in ("output", "cache"):
            os.mkdir(f"{root}/{name}")
        write_file(f"{root}/output/frame", b"p" * 16 * KIB)
        os.link(f"{root}/output/frame", f"{root}/cache/frame")
        convert_offline(cluster)
        with hold_stores(cluster, "output/frame"):
            evict_node(cluster, 1)
        os.listdir(cluster.get_path(1))  # Returns once the node has recorded its losses.
        actual = get_error(os.rename, f"{root}/output", f"{root}/done")
    print(f"errno of the directory rename: expected={errno.EIO} {actual=}")
    return int(actual != errno.EIO)


if __name__ == "__main__":
    exit_with_verdict(main)
