"""Beside a member of 1.3.1, an open, unlinked file survives a slow restart of its daemon."""

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict
from open_orphan import check_file_after_restart
from regressions.space.slow_restart_frees_open_orphan import delay_restart
from releases import PREVIOUS_BINARY


def main() -> int:
    with ControlledCluster(2, arguments=("--binary", PREVIOUS_BINARY)) as cluster:
        cluster.control_node(1, "stop")
        cluster.control_node(1, "start", "--binary", BINARY)
        process_id = cluster.wait_until_healthy()[1]["pid"]
        return check_file_after_restart(cluster, process_id, delay_restart)


if __name__ == "__main__":
    exit_with_verdict(main)
