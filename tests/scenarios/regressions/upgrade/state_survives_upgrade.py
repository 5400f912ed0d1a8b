"""A mount keeps the state of its processes through a live upgrade."""

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, run_rollfs
from mount_state import check_state_across


def run_event(cluster: ControlledCluster) -> None:
    arguments = ("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
    cluster.controller.apply(run_rollfs, arguments)


if __name__ == "__main__":
    exit_with_verdict(lambda: check_state_across(run_event))
