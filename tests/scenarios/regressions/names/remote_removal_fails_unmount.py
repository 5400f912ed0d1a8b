"""An unused mount can be unmounted while another node removes a tree that it has listed.

--control omits the listing.
"""

import os
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node

DIRECTORY_COUNT, TRIAL_COUNT = 150, 8


def main() -> int:
    errors = []
    with Cluster(1) as cluster:
        for _ in range(TRIAL_COUNT):
            for index in range(DIRECTORY_COUNT):
                os.makedirs(cluster.get_path(0, f"tree/{index}"))
                os.mknod(cluster.get_path(0, f"tree/{index}/file"))
            with mount_node(cluster, is_traced=True) as mountpoint:
                if "--control" not in sys.argv:
                    subprocess.run(["ls", "-lR", mountpoint], stdout=subprocess.DEVNULL, check=True)
                    for index in range(DIRECTORY_COUNT):  # Leaves negative dentries.
                        os.path.exists(f"{mountpoint}/tree/{index}/absent")
                with subprocess.Popen(["rm", "-rf", cluster.get_path(0, "tree")]):
                    time.sleep(0.2)
                    result = subprocess.run(["umount", mountpoint], capture_output=True, text=True)
                errors += [result.stderr.split(":")[-1].strip()] if result.returncode else []
            os.rmdir(mountpoint)
    print(f"errors in {TRIAL_COUNT} umount calls: expected none, actual {errors}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
