"""A crash of the daemon undoes no rename or unlink that returns, even with `-o writeback`.

--control omits the crash.
"""

from fault_cluster import ControlledCluster, exit_with_verdict
from regressions.names.undone_rename_fsync_succeeds import check_changes


def crash_daemon(cluster: ControlledCluster, node: int) -> None:
    cluster.control_node(node, "crash")


if __name__ == "__main__":
    exit_with_verdict(lambda: check_changes(crash_daemon))
