"""`status` reports a daemon that runs in a PID namespace of its own."""

from fault_cluster import Cluster, exit_with_verdict, run_rollfs
from pid_namespace import mount_node


def run_scenario() -> int:
    with Cluster(1) as cluster, mount_node(cluster, is_traced=False) as mountpoint:
        status = run_rollfs("status", mountpoint).stdout
    print(status)
    return int("not in the host's PID namespace" not in status)


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
