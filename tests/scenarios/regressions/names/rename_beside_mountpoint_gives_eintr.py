"""A rename onto a hard link gives no EINTR if a mountpoint elsewhere on the volume has its name."""

import os
import subprocess

from fault_cluster import Cluster, exit_with_verdict
from regressions.names.rename_onto_link_gives_eintr import check_rename


def main() -> int:
    with Cluster(2) as cluster:
        os.mkdir(mountpoint := cluster.get_path(0, "cache"))
        subprocess.run(["mount", "-t", "tmpfs", "none", mountpoint], check=True)
        try:
            return check_rename(cluster, "cache")
        finally:
            subprocess.run(["umount", mountpoint], check=True)


if __name__ == "__main__":
    exit_with_verdict(main)
