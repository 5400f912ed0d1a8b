"""If the daemon has its own PID namespace, open() succeeds after two finished remote renames.

With --control, the node does not look the old names up.
"""

import os
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file
from regressions.names.uninspectable_stat_detaches_mount import mount_node


def main() -> int:
    with Cluster(1) as cluster, mount_node(cluster) as mountpoint:
        write_file(cluster.get_path(0, "frame.tmp"), b"frame")
        os.symlink("frame", cluster.get_path(0, "latest.tmp"))
        for name in ("frame", "latest"):
            if "--control" not in sys.argv:
                os.lstat(f"{mountpoint}/{name}.tmp")
            os.rename(cluster.get_path(0, f"{name}.tmp"), cluster.get_path(0, name))
        try:
            return int(read_file(f"{mountpoint}/latest") != b"frame")
        except OSError as error:
            print(error)
            return 1


if __name__ == "__main__":
    exit_with_verdict(main)
