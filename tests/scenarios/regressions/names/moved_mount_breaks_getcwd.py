"""After mount --move, working directories and mounts follow another node's rename.

--control leaves the mount at its first mountpoint.
"""

import os
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict

IS_CONTROL = "--control" in sys.argv


def get_working_directory() -> str:
    try:
        return os.getcwd()
    except FileNotFoundError:
        return "ENOENT"


def check_rename(cluster: Cluster, mountpoint: str) -> bool:
    os.makedirs(f"{mountpoint}/old/scratch")
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", f"{mountpoint}/old/scratch"], check=True)
    os.chdir(f"{mountpoint}/old")
    os.rename(cluster.get_path(1, "old"), cluster.get_path(1, "new"))
    paths = [get_working_directory()]
    os.path.exists(f"{mountpoint}/old")
    paths.append(get_working_directory())
    os.chdir("/")
    is_mounted = os.path.ismount(f"{mountpoint}/new/scratch")
    if is_mounted:
        subprocess.run(["umount", f"{mountpoint}/new/scratch"], check=True)
    print(f"getcwd before and after a lookup of the old name: {paths}; is_mounted={is_mounted}")
    return is_mounted and paths == [f"{mountpoint}/new"] * 2


def run_test() -> int:
    with Cluster(2) as cluster:
        if IS_CONTROL:
            return int(not check_rename(cluster, cluster.get_path(0)))
        mountpoint = f"{cluster.directory}/moved"
        os.mkdir(mountpoint)
        subprocess.run(["mount", "--move", cluster.get_path(0), mountpoint], check=True)
        try:
            return int(not check_rename(cluster, mountpoint))
        finally:
            subprocess.run(["mount", "--move", mountpoint, cluster.get_path(0)], check=True)


if __name__ == "__main__":
    exit_with_verdict(run_test)
