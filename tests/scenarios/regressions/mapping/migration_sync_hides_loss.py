"""`sync FILE` reports deferred changes that an eviction has lost before `tune` ended the deferral.

--control omits the eviction.
"""

import sys

from deferred_loss import check_loss_reports, tune_node
from fault_cluster import ControlledCluster, exit_with_verdict
from uncommitted_changes import evict_node

IS_CONTROL = "--control" in sys.argv


def evict_and_tune(cluster: ControlledCluster) -> None:
    if not IS_CONTROL:
        evict_node(cluster, 1)
    tune_node(cluster, "nowriteback,durability=write")


if __name__ == "__main__":
    exit_with_verdict(lambda: check_loss_reports(evict_and_tune, has_loss=not IS_CONTROL))
