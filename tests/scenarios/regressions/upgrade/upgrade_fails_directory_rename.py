"""rename() of a contended directory does not give ESTALE during live upgrades.

Four nodes move one directory among three parents. --control omits the upgrades.
"""

import errno
import os
import random
import sys
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import BINARY, Cluster, exit_with_verdict, get_time, run_rollfs

IS_CONTROL = "--control" in sys.argv
PARENTS = ["queued", "running", "running/held"]
DURATION_S = 30


def count_stale_renames(root: str, deadline: float) -> int:
    generator, error_count = random.Random(), 0
    while get_time() < deadline:
        source, target = generator.sample(PARENTS, 2)
        try:
            if "job" in os.listdir(f"{root}/{source}"):
                os.rename(f"{root}/{source}/job", f"{root}/{target}/job")
        except OSError as error:
            error_count += error.errno == errno.ESTALE
    return error_count


def repeat_upgrades(root: str, deadline: float) -> int:
    upgrade_count = 0
    while not IS_CONTROL and get_time() < deadline:
        result = run_rollfs("upgrade", "node", root, "--binary", BINARY, check=False)
        upgrade_count += result.returncode == 0
    return upgrade_count


def main() -> int:
    with Cluster(4) as cluster, ProcessPoolExecutor(8) as executor:
        for name in [*PARENTS, "queued/job"]:
            os.mkdir(cluster.get_path(0, name))
        roots, deadlines = list(map(cluster.get_path, range(4))), [get_time() + DURATION_S] * 4
        error_counts = executor.map(count_stale_renames, roots, deadlines)
        upgrade_count = sum(executor.map(repeat_upgrades, roots, deadlines))
        error_count = sum(error_counts)
    print(f"ESTALE in {upgrade_count} upgrades: expected=0 actual={error_count}")
    return int(error_count > 0) if IS_CONTROL or upgrade_count else 2


if __name__ == "__main__":
    exit_with_verdict(main)
