"""RENAME_EXCHANGE of two directories of one parent gives no ESTALE while all nodes repeat it.

This is the case of regressions/names/contended_renames.py, for up to ROUND_COUNT times as long.
"""

from fault_cluster import Cluster, exit_with_verdict
from regressions.names.contended_renames import NODE_COUNT, RENAME_EXCHANGE, check_case

ROUND_COUNT = 30


def main() -> int:
    with Cluster(NODE_COUNT) as cluster:
        for index in range(ROUND_COUNT):
            if not check_case(cluster, "directory", "same", RENAME_EXCHANGE, f"round{index}-", 0):
                return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
