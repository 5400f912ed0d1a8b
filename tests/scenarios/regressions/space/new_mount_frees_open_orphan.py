"""An open, fsynced, unlinked file survives its daemon's restart beside a short-lived mount (P3).

While the only daemon is absent, node 0 mounts, replays its log and starts to unmount. --control
leaves node 0 mounted.
"""

import os
import signal
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict
from open_orphan import check_file_after_restart, query_status


def mount_briefly(cluster: ControlledCluster) -> None:
    cluster.control_node(0, "start")
    if "--control" not in sys.argv:
        os.kill(query_status(cluster)["pid"], signal.SIGTERM)
    time.sleep(2)


def main() -> int:
    with ControlledCluster(2) as cluster:
        process_id = cluster.wait_until_healthy()[1]["pid"]
        cluster.control_node(0, "stop")
        return check_file_after_restart(cluster, process_id, mount_briefly)


if __name__ == "__main__":
    exit_with_verdict(main)
