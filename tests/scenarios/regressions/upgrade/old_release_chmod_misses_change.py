"""Once a node of release 1.3.1 has made a directory read-only, no newer node changes it."""

from fault_cluster import BINARY, Cluster, exit_with_verdict
from regressions.permissions.directory_changes_after_chmod import check_changes
from releases import PREVIOUS_BINARY


def main() -> int:
    with Cluster(2, arguments=("--binary", PREVIOUS_BINARY)) as cluster:
        cluster.control_node(1, "stop")
        cluster.control_node(1, "start", "--binary", BINARY)
        return check_changes(cluster)


if __name__ == "__main__":
    exit_with_verdict(main)
