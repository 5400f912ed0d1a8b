"""Each rename that returns 0 takes effect once, while all nodes keep renaming the same names.

Two workers on each node move one file or directory back and forth, or exchange two. The successes
must explain the final state, and no call may fail with ESTALE, except in an exchange of
directories, for which known_issues/names has the strict tests. The daemons must read
/proc/PID/stack.
"""

import ctypes
import errno
import itertools
import multiprocessing
import os
import random
import signal
from collections import Counter

from fault_cluster import Cluster, exit_with_verdict, get_time

NODE_COUNT, WORKER_COUNT, DURATION = 3, 6, 3
MAX_ESTALE_SHARE = 0.02  # In addition, between two parents. About 1 in 3,000 was measured.
MAX_ESTALE_COUNT = 2
AT_FDCWD, RENAME_NOREPLACE, RENAME_EXCHANGE = -100, 1, 2


def repeat_renames(paths: list[str], flags: int) -> tuple[Counter, float]:
    """Returns the count of each direction and error name, and the longest duration of a call."""
    libc = ctypes.CDLL(None, use_errno=True)
    random.seed()
    counts, max_duration, deadline = Counter(), 0.0, get_time() + DURATION
    while (start_time := get_time()) < deadline:
        source, target = random.sample(paths, 2)
        if libc.renameat2(AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), flags) == 0:
            counts["forward" if source == paths[0] else "backward"] += 1
        else:
            counts[errno.errorcode[ctypes.get_errno()]] += 1
        max_duration = max(max_duration, get_time() - start_time)
    return counts, max_duration


def check_case(
    cluster: Cluster,
    kind: str,
    target_parent: str,
    flags: int,
    case_prefix: str = "",
    max_estale_count: int = MAX_ESTALE_COUNT,
) -> bool:
    case = f"{case_prefix}{kind}-{target_parent}-{flags}"
    names = [f"{case}/same/left", f"{case}/{target_parent}/right"]
    paths = [
        [cluster.get_path(index % NODE_COUNT, name) for name in names]
        for index in range(WORKER_COUNT)
    ]
    for path in paths[0]:
        os.makedirs(os.path.dirname(path), exist_ok=True)
    for path in paths[0][: 2 if flags == RENAME_EXCHANGE else 1]:
        (os.mkdir if kind == "directory" else os.mknod)(path)
    inode_number = os.stat(paths[0][0]).st_ino
    with multiprocessing.Pool(
        WORKER_COUNT, signal.signal, (signal.SIGTERM, signal.SIG_DFL)
    ) as pool:
        results = pool.starmap_async(repeat_renames, [(pair, flags) for pair in paths], 1).get(90)
    counts = sum((result[0] for result in results), Counter())
    has_moved = os.path.exists(paths[0][1]) and os.stat(paths[0][1]).st_ino == inode_number
    balance = counts["forward"] - counts["backward"]
    if flags == RENAME_EXCHANGE:
        share = MAX_ESTALE_SHARE if target_parent == "other" else 0
        estale_limit = max_estale_count + share * counts.total()
        if kind == "directory" and counts["ESTALE"] <= estale_limit:
            print(f"{case}: tolerated ESTALE count={counts.pop('ESTALE', 0)} {estale_limit=:.0f}")
        is_correct = balance % 2 == has_moved and counts.keys() <= {"forward", "backward"}
    else:
        is_correct = balance == has_moved and counts.keys() <= {"forward", "backward", "ENOENT"}
    max_duration = max(result[1] for result in results)
    print(f"{case}: {is_correct=} {has_moved=} {dict(counts)}, slowest {max_duration:.2f} s")
    return is_correct


def run_test() -> int:
    cases = itertools.product(
        ["file", "directory"], ["same", "other"], [0, RENAME_NOREPLACE, RENAME_EXCHANGE]
    )
    with Cluster(NODE_COUNT) as cluster:
        return int(not all([check_case(cluster, *case) for case in cases]))


if __name__ == "__main__":
    exit_with_verdict(run_test)
