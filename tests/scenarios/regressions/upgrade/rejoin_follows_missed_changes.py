"""The processes of an evicted node see what another node has changed during its absence."""

from fault_cluster import ControlledCluster, exit_with_verdict
from mount_state import check_state_across
from node_log import wait_for_log_line


def evict_node(cluster: ControlledCluster) -> None:
    cluster.control_node(0, "pause")
    wait_for_log_line(cluster, 1, b"is recovered")


def resume_node(cluster: ControlledCluster) -> None:
    cluster.control_node(0, "resume")
    wait_for_log_line(cluster, 0, b"has rejoined")


if __name__ == "__main__":
    exit_with_verdict(lambda: check_state_across(evict_node, resume_node))
