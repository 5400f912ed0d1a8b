"""An open, fsynced, unlinked file survives a restart of its daemon that takes over 25 s (P3).

--control restarts the daemon 2 s after the recovery.
"""

import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict
from node_log import wait_for_log_line
from open_orphan import check_file_after_restart


def delay_restart(cluster: ControlledCluster) -> None:
    wait_for_log_line(cluster, 0, b"is recovered")
    time.sleep(2 if "--control" in sys.argv else 28)


def main() -> int:
    with ControlledCluster(2) as cluster:
        process_id = cluster.wait_until_healthy()[1]["pid"]
        return check_file_after_restart(cluster, process_id, delay_restart)


if __name__ == "__main__":
    exit_with_verdict(main)
