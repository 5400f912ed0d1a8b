"""A node that was evicted during a freeze is thawed when it rejoins as the only member."""

from fault_cluster import Cluster, exit_with_verdict, run_rollfs
from node_log import wait_for_log_line


def run_scenario() -> int:
    with Cluster(2) as cluster:
        run_rollfs("freeze", cluster.get_path(0), "--timeout", "600s")
        cluster.control_node(1, "pause")
        wait_for_log_line(cluster, 0, b"is recovered")
        run_rollfs("thaw", cluster.get_path(0))
        cluster.control_node(0, "kill")
        cluster.control_node(1, "resume")
        wait_for_log_line(cluster, 1, b"has rejoined")
        remaining_ms = cluster.get_status(1)["remaining_freeze_ms"]
    print(f"remaining_freeze_ms: expected 0, actual {remaining_ms}")
    return int(remaining_ms != 0)


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
