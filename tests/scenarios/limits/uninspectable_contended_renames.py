"""A contended rename of an uninspectable caller can give ESTALE or EEXIST, and then has no effect.

The successes of all nodes must explain the final state.
"""

import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node
from regressions.names.contended_renames import RENAME_NOREPLACE, repeat_renames

EXPECTED_RESULTS = {"forward", "backward", "ENOENT", "ESTALE", "EEXIST"}


def run_contended_renames() -> tuple[bool, Counter[str]]:
    with Cluster(2) as cluster, mount_node(cluster, is_traced=False) as mountpoint:
        roots = [cluster.get_path(0), cluster.get_path(1), mountpoint]
        pairs = [[f"{root}/left", f"{root}/right"] for root in roots]
        os.mknod(pairs[0][0])
        with ProcessPoolExecutor(6) as executor:
            results = executor.map(repeat_renames, pairs * 2, [RENAME_NOREPLACE] * 6)
            counts = sum((result[0] for result in results), Counter())
        has_moved = os.path.exists(pairs[0][1])
    return has_moved, counts


def main() -> int:
    has_moved, counts = run_contended_renames()
    print(f"{has_moved=} {dict(counts)}")
    is_correct = counts["forward"] - counts["backward"] == has_moved
    return int(not is_correct or not counts.keys() <= EXPECTED_RESULTS)


if __name__ == "__main__":
    exit_with_verdict(main)
