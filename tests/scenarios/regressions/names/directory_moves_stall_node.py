"""Concurrent renames of nested directories do not block the paths through their parent for long.

Nine processes on three nodes make and exchange directories in one tree for 50 s. A call normally
takes milliseconds, and NamePins::kMoveTimeout is 1 s. --control runs all of them on one node.
"""

import contextlib
import ctypes
import multiprocessing
import os
import random
import signal
import sys
import time

from fault_cluster import Cluster, exit_with_verdict

DURATION, STALL_LIMIT, NODE_COUNT = 50, 6, 3
AT_FDCWD, RENAME_EXCHANGE = -100, 2


def choose_path(root: str) -> bytes:
    return "/".join([root, *random.choices("ab", k=random.randint(1, 3))]).encode()


def move_directories(root: str) -> float:
    """Returns the longest duration of one call."""
    libc, longest_duration = ctypes.CDLL(None), 0.0
    deadline = time.monotonic() + DURATION
    while (start := time.monotonic()) < deadline and longest_duration < STALL_LIMIT:
        if random.random() < 0.5:
            with contextlib.suppress(OSError):
                random.choice([os.mkdir, os.stat])(choose_path(root))
        else:
            source, target = choose_path(root), choose_path(root)
            libc.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_EXCHANGE)
        longest_duration = max(longest_duration, time.monotonic() - start)
    return longest_duration


def main() -> int:
    with Cluster(NODE_COUNT) as cluster:
        nodes = [0] * NODE_COUNT if "--control" in sys.argv else list(range(NODE_COUNT))
        roots = [cluster.get_path(node) for node in nodes * 3]
        arguments = (signal.SIGTERM, signal.SIG_DFL)
        with multiprocessing.Pool(len(roots), signal.signal, arguments) as pool:
            duration = max(pool.map_async(move_directories, roots, 1).get(180))
    print(f"longest call in seconds: expected<{STALL_LIMIT} actual={duration:.1f}")
    return int(duration >= STALL_LIMIT)


if __name__ == "__main__":
    exit_with_verdict(main)
