"""Concurrent remote renames of nested directories keep the mounts below them attached.

With --control, they rename only the directories of one level.
"""

import contextlib
import multiprocessing
import os
import random
import subprocess
import sys
from collections.abc import Callable

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file

MOUNT_COUNT, DURATION = 3, 10
LEVELS = [["p/a0", "p/a1", "q/a0", "q/a1"], ["b0", "b1"], ["c0", "c1", "c2", "c3"]]


def choose_path(root: str, depth: int) -> str:
    return os.path.join(root, *map(random.choice, LEVELS[:depth]))


def rename_directory(root: str) -> None:
    depth = 3 if "--control" in sys.argv else random.randint(1, 3)
    parent = choose_path(root, depth - 1)
    os.rename(*(f"{parent}/{name}" for name in random.sample(LEVELS[depth - 1], 2)))


def stat_mountpoint(root: str) -> None:
    os.stat(f"{choose_path(root, 3)}/scratch")


def repeat_call(function: Callable[[str], None], root: str) -> None:
    random.seed()
    deadline = get_time() + DURATION
    while get_time() < deadline:
        with contextlib.suppress(OSError):
            function(root)


def list_mountpoints() -> list[str]:
    lines = read_file("/proc/self/mountinfo").decode().splitlines()
    return [line.split()[4] for line in lines if " tmpfs job-scratch " in line]


def main() -> int:
    with Cluster(3) as cluster:
        os.mkdir(cluster.get_path(1, "q"))
        for index in range(MOUNT_COUNT):
            name = f"p/a0/b0/c{index}/scratch"
            os.makedirs(cluster.get_path(1, name))
            command = ["mount", "-t", "tmpfs", "job-scratch", cluster.get_path(0, name)]
            subprocess.run(command, check=True)
        workers = [
            multiprocessing.Process(target=repeat_call, args=(function, cluster.get_path(node)))
            for node, function in enumerate([stat_mountpoint, rename_directory, rename_directory])
        ]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()
        mountpoints = list_mountpoints()
        for path in mountpoints:
            subprocess.run(["umount", "--lazy", path])
    print(f"{len(mountpoints)} of {MOUNT_COUNT} mounts remain")
    return int(len(mountpoints) != MOUNT_COUNT)


if __name__ == "__main__":
    exit_with_verdict(main)
