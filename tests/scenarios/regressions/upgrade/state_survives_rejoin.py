"""A mount keeps the state of its processes through an eviction."""

from fault_cluster import ControlledCluster, exit_with_verdict
from mount_state import check_state_across
from node_log import wait_for_log_line


def run_event(cluster: ControlledCluster) -> None:
    cluster.control_node(0, "pause")
    wait_for_log_line(cluster, 1, b"is recovered")
    cluster.control_node(0, "resume")
    wait_for_log_line(cluster, 0, b"has rejoined")


if __name__ == "__main__":
    exit_with_verdict(lambda: check_state_across(run_event))
