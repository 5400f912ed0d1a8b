"""A directory's new owner can use it after a rejoin of the node that has missed the chown.

--control calls chown after the rejoin.
"""

import os
import signal
import sys
import time

from fault_cluster import Cluster, exit_with_verdict

NEW_OWNER = 1001


def wait_for_rejoin(cluster: Cluster) -> None:
    time.sleep(3)
    cluster.wait_until_healthy()


def main() -> int:
    with Cluster(2) as cluster:
        os.mkdir(cluster.get_path(0, "job"))
        process_id = cluster.wait_until_healthy()[1]["pid"]
        os.chdir(cluster.get_path(1, "job"))
        os.kill(process_id, signal.SIGKILL)
        if "--control" in sys.argv:
            wait_for_rejoin(cluster)
        os.chown(cluster.get_path(0, "job"), NEW_OWNER, -1)
        wait_for_rejoin(cluster)
        time.sleep(2)
        os.seteuid(NEW_OWNER)
        try:
            os.chmod("/proc/self/cwd", 0o770)
            result = "success"
        except OSError as error:
            result = error.strerror
        os.seteuid(0)
    print(f"chmod by the new owner: expected success, actual {result}")
    return int(result != "success")


if __name__ == "__main__":
    exit_with_verdict(main)
