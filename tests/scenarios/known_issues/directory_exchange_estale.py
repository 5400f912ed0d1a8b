"""RENAME_EXCHANGE of two directories fails with ESTALE if two threads on each node repeat it."""

from fault_cluster import Cluster, exit_with_verdict
from regressions.names.contended_renames import NODE_COUNT, RENAME_EXCHANGE, check_case

MAX_ROUND_COUNT = 120  # About every 25th round shows the error.


def run_test() -> int:
    with Cluster(NODE_COUNT) as cluster:
        for index in range(MAX_ROUND_COUNT):
            if not check_case(cluster, "directory", str(index), RENAME_EXCHANGE, is_strict=True):
                return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(run_test)
