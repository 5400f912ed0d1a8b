"""`sync FILE` reports deferred changes that a crash of the daemon has lost.

--control restores the disk path without the crash.
"""

import sys

from deferred_loss import check_loss_reports
from fault_cluster import ControlledCluster, exit_with_verdict

IS_CONTROL = "--control" in sys.argv


def crash_daemon(cluster: ControlledCluster) -> None:
    if not IS_CONTROL:
        cluster.control_node(1, "crash")


if __name__ == "__main__":
    exit_with_verdict(lambda: check_loss_reports(crash_daemon, has_loss=not IS_CONTROL))
