"""With only a subdirectory mounted, getcwd follows another node's rename.

--control keeps the mount of the root.
"""

import os
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict


def main() -> int:
    with Cluster(2) as cluster:
        mountpoint = f"{cluster.directory}/project"
        os.mkdir(mountpoint)
        os.makedirs(cluster.get_path(1, "project/old"))
        subprocess.run(["mount", "--bind", cluster.get_path(0, "project"), mountpoint], check=True)
        try:
            if "--control" not in sys.argv:
                subprocess.run(["umount", "--internal-only", cluster.get_path(0)], check=True)
            os.chdir(f"{mountpoint}/old")
            time.sleep(1)
            os.rename(cluster.get_path(1, "project/old"), cluster.get_path(1, "project/new"))
            actual = os.getcwd()
        finally:
            os.chdir("/")
            subprocess.run(["umount", "--lazy", mountpoint], check=True)
    print(f"getcwd: expected {mountpoint}/new, actual {actual}")
    return int(actual != f"{mountpoint}/new")


if __name__ == "__main__":
    exit_with_verdict(main)
