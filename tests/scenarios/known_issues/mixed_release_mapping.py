"""Shows that a read misses another node's store to a shared mapping while that node runs the
previous release.

There is no fault. --control runs ROLLFS_BINARY on both nodes, also under protocol 1.1.
"""

import mmap
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file


def main() -> int:
    stale_count = 0
    with Cluster(2) as cluster:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        if "--control" not in sys.argv:
            run_rollfs(
                "upgrade",
                "node",
                cluster.get_path(0),
                "--binary",
                os.environ["ROLLFS_1_1_1_BINARY"],
            )
        write_file(cluster.get_path(0, "file"), bytes(4096))
        with (
            open(cluster.get_path(0, "file"), "r+b") as file,
            mmap.mmap(file.fileno(), 0) as mapping,
        ):
            for value in range(1, 101):
                mapping[0] = value
                stale_count += read_file(cluster.get_path(1, "file"))[0] != value
    print(f"stale reads after 100 stores: expected=0 actual={stale_count}")
    return int(stale_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
