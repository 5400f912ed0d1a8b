"""getcwd works in a directory that is renamed to a name which another node has just removed.

The mounts below it must stay too. No calls overlap. --control removes the name on the same node.
"""

import os
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict

REMOVING_NODE = 1 if "--control" in sys.argv else 0
ROUND_COUNT = 200


def get_working_directory() -> str | None:
    try:
        return os.path.basename(os.getcwd())
    except OSError as error:
        return error.strerror


def run_test() -> int:
    with Cluster(2) as cluster:
        os.makedirs(cluster.get_path(1, "staging/cache"))
        os.chdir(cluster.get_path(1, "staging"))
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "cache"], check=True)
        expected = actual = ("output", True)
        round_count = 0
        while actual == expected and round_count < ROUND_COUNT:
            round_count += 1
            os.mkdir(cluster.get_path(0, "output"))
            is_in_use = round_count % 8 >= 4  # Pruning cannot drop the removed directory then.
            descriptor = os.open(cluster.get_path(1, "output" if is_in_use else "."), os.O_PATH)
            os.stat(cluster.get_path(1, "output"))
            os.rmdir(cluster.get_path(REMOVING_NODE, "output"))
            time.sleep(round_count % 4 * 0.001)
            os.rename(cluster.get_path(1, "staging"), cluster.get_path(1, "output"))
            time.sleep(0.05)
            os.close(descriptor)
            actual = (str(get_working_directory()), os.stat("cache").st_dev != os.stat(".").st_dev)
            os.rename(cluster.get_path(1, "output"), cluster.get_path(1, "staging"))
        subprocess.run(["umount", "cache"], capture_output=True)
    print(f"(getcwd, is mounted) after {round_count=}: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
