"""If a daemon has its own PID namespace, contended renames give false errors or successes."""

from types import SimpleNamespace

from fault_cluster import Cluster, exit_with_verdict
from regressions.names.contended_renames import RENAME_NOREPLACE, check_case
from regressions.names.untraced_stat_detaches_mount import mount_node

MAX_ROUND_COUNT = 30


def run_test() -> int:
    with Cluster(2) as cluster, mount_node(cluster) as mountpoint:
        roots = [cluster.get_path(0), cluster.get_path(1), mountpoint]
        nodes = SimpleNamespace(get_path=lambda index, name: f"{roots[index]}/{name}")
        for index in range(MAX_ROUND_COUNT):
            if not check_case(nodes, "file", str(index), RENAME_NOREPLACE):
                return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(run_test)
