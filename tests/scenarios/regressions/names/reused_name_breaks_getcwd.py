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


def check_name_reuse(local: str, remote: str, removing_node: str) -> int:
    """The arguments are the paths of one directory on the nodes."""
    os.makedirs(f"{local}/staging/cache")
    os.chdir(f"{local}/staging")
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "cache"], check=True)
    expected = actual = ("output", True)
    round_count = 0
    while actual == expected and round_count < ROUND_COUNT:
        round_count += 1
        os.mkdir(f"{remote}/output")
        is_in_use = round_count % 8 >= 4  # Pruning cannot drop the removed directory then.
        descriptor = os.open(f"{local}/output" if is_in_use else local, os.O_PATH)
        os.stat(f"{local}/output")
        os.rmdir(f"{removing_node}/output")
        time.sleep(round_count % 4 * 0.001)
        os.rename(f"{local}/staging", f"{local}/output")
        time.sleep(0.05)
        os.close(descriptor)
        actual = (str(get_working_directory()), os.stat("cache").st_dev != os.stat(".").st_dev)
        os.rename(f"{local}/output", f"{local}/staging")
    subprocess.run(["umount", "cache"], capture_output=True)
    print(f"(getcwd, is mounted) after {round_count=}: expected {expected}, actual {actual}")
    return int(actual != expected)


def run_test() -> int:
    with Cluster(2) as cluster:
        return check_name_reuse(*map(cluster.get_path, (1, 0, REMOVING_NODE)))


if __name__ == "__main__":
    exit_with_verdict(run_test)
