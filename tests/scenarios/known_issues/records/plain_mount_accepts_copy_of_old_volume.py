"""A plain mount refuses a copy with the reservations of a volume that only 1.2.1 has mounted."""

import os
import shutil

from fault_cluster import Cluster, exit_with_verdict, run_rollfs


def main() -> int:
    arguments = ("--binary", os.environ["ROLLFS_1_2_1_BINARY"])
    with Cluster(1, "64M", arguments) as original, Cluster(1, "64M") as copy:
        run_rollfs("cluster", "down", copy.directory)
        original.control_node(0, "kill")
        source, target = (f"{cluster.directory}/image" for cluster in (original, copy))
        shutil.copytree(source, target, dirs_exist_ok=True)
        mount = run_rollfs("cluster", "up", copy.directory, "--nodes", 1, check=False)
    print(f"exit status of the mount: expected a refusal, actual={mount.returncode}")
    return int(mount.returncode == 0)


if __name__ == "__main__":
    exit_with_verdict(main)
