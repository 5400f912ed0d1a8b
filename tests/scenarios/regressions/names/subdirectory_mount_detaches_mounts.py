"""With only a subdirectory mounted, getcwd and mounts follow another node's rename.

Either this node has never looked up the new parent, or its first mount of the volume is the bind
mount of a file. --control keeps the mount of the root.
"""

import os
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file


def follows_rename(sources: list[str], target: str) -> bool:
    with Cluster(2) as cluster:
        mountpoint = f"{cluster.directory}/project"
        os.mkdir(mountpoint)
        write_file(f"{cluster.directory}/config", b"")
        write_file(cluster.get_path(1, "config"), b"")
        os.makedirs(cluster.get_path(1, "project/old/scratch"))
        os.mkdir(cluster.get_path(1, "project/archive"))
        try:
            for name in sources:
                paths = [cluster.get_path(0, name), f"{cluster.directory}/{name}"]
                subprocess.run(["mount", "--bind", *paths], check=True)
            if "--control" not in sys.argv:
                subprocess.run(["umount", "--internal-only", cluster.get_path(0)], check=True)
            os.chdir(f"{mountpoint}/old")
            subprocess.run(["mount", "-t", "tmpfs", "job-scratch", "scratch"], check=True)
            time.sleep(1)
            os.rename(cluster.get_path(1, "project/old"), cluster.get_path(1, f"project/{target}"))
            is_current = os.getcwd() == f"{mountpoint}/{target}"
            os.path.exists(f"{mountpoint}/old")
            is_mounted = f"{mountpoint}/{target}/" in read_file("/proc/self/mountinfo").decode()
        finally:
            os.chdir("/")
            for name in sources:
                subprocess.run(["umount", "--lazy", f"{cluster.directory}/{name}"])
    print(f"{sources=} {target=}: {is_current=} {is_mounted=}")
    return is_current and is_mounted


def main() -> int:
    cases = [(["project"], "archive/old"), (["config", "project"], "new")]
    return int(not all([follows_rename(*case) for case in cases]))


if __name__ == "__main__":
    exit_with_verdict(main)
