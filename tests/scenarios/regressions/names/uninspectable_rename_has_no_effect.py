"""A rename that returns 0 takes effect, also for a caller outside the daemon's PID namespace.

Two nodes move one file or directory back and forth, while other uninspectable callers stat both
names. The later rounds follow a lazy unmount, after which the worker cannot open their directory.
"""

import os
import subprocess
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, get_time
from regressions.names.contended_renames import DURATION, repeat_renames
from regressions.names.uninspectable_stat_detaches_mount import mount_node

ROUND_COUNT = 3


def repeat_stats(paths: list[str]) -> Counter:
    counts, deadline = Counter(), get_time() + DURATION
    while get_time() < deadline:
        for path in paths:
            try:
                os.stat(path)
                counts["found"] += 1
            except OSError as error:
                counts[error.strerror] += 1
    return counts


def check_case(roots: list[str], case: str, is_directory: bool) -> bool:
    os.mkdir(f"{roots[0]}/{case}")
    pairs = [[f"{root}/{case}/left", f"{root}/{case}/right"] for root in roots]
    (os.mkdir if is_directory else os.mknod)(pairs[0][0])
    with ProcessPoolExecutor(6) as executor:
        stats = executor.map(repeat_stats, [pairs[1]] * 2)
        renames = executor.map(repeat_renames, pairs * 2, [0] * 4)
        counts = sum((result[0] for result in renames), Counter())
        stat_counts = sum(stats, Counter())
    is_correct = counts["forward"] - counts["backward"] == os.path.exists(pairs[0][1])
    print(f"{case}: {is_correct=} renames={dict(counts)} stats={dict(stat_counts)}")
    return is_correct


def check_rounds(roots: list[str], prefix: str) -> list[bool]:
    return [
        check_case(roots, f"{prefix}_{kind}{index}", kind == "directory")
        for index in range(ROUND_COUNT)
        for kind in ("file", "directory")
    ]


def run_test() -> int:
    with Cluster(1) as cluster, mount_node(cluster) as mountpoint:
        roots = [cluster.get_path(0), mountpoint]
        results = check_rounds(roots, "attached")
        root = os.open(mountpoint, os.O_PATH)
        subprocess.run(["umount", "--lazy", mountpoint], check=True)
        results += check_rounds([roots[0], f"/proc/self/fd/{root}"], "detached")
        os.close(root)
    return int(not all(results))


if __name__ == "__main__":
    exit_with_verdict(run_test)
