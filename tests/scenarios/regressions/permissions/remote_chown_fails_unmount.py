"""An unused mount can be unmounted while another node changes the owners of directories.

Node 1 has only listed the tree. Node 0 repeats chown -R. --control repeats chmod -R instead.
"""

import itertools
import multiprocessing
import os
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node

DIRECTORY_COUNT, TRIAL_COUNT = 50, 15


def change_tree(path: str) -> None:
    for index in itertools.count():
        arguments = ["chmod", "-R", "755"] if "--control" in sys.argv else ["chown", "-R", index]
        subprocess.run([*map(str, arguments), path], check=True)


def main() -> int:
    errors = []
    with Cluster(1) as cluster:
        for index in range(DIRECTORY_COUNT):
            os.makedirs(cluster.get_path(0, f"tree/{index}"))
        changer = multiprocessing.Process(target=change_tree, args=(cluster.get_path(0, "tree"),))
        changer.start()
        for _ in range(TRIAL_COUNT):
            with mount_node(cluster, is_traced=True) as mountpoint:
                subprocess.run(["ls", "-lR", mountpoint], stdout=subprocess.DEVNULL, check=True)
                time.sleep(0.3)
                result = subprocess.run(["umount", mountpoint], capture_output=True, text=True)
                errors += [result.stderr.split(":")[-1].strip()] if result.returncode else []
            os.rmdir(mountpoint)
        changer.kill()
        changer.join()
    print(f"errors in {TRIAL_COUNT} umount calls: expected none, actual {errors}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
