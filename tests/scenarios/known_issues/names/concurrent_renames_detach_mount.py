"""Mounts survive while their node and two others rename the directories above them.

--control changes the tree only on the node of the mounts, in one process.
"""

import contextlib
import ctypes
import multiprocessing
import os
import random
import subprocess
import sys
import time
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict, get_time

AT_FDCWD, RENAME_NOREPLACE, RENAME_EXCHANGE, MNT_DETACH = -100, 1, 2, 2
DURATION_S, MOUNT_COUNT, NODE_COUNT = 40, 3, 3
MOUNTPOINT_NAME = "mountpoint"


def list_directories(root: str) -> list[str]:
    paths = []
    for parent, names, _ in os.walk(root):
        names[:] = [name for name in names if name != MOUNTPOINT_NAME]
        paths.append(parent)
    return paths or [root]


def change_tree(root: str) -> None:
    libc = ctypes.CDLL(None)
    while True:
        paths = list_directories(root)
        parents = [path for path in paths if path.removeprefix(root).count("/") < 3]
        for _ in range(25):
            source = random.choice(paths[1:] or [f"{root}/a"])
            new_path = f"{random.choice(parents)}/{random.choice('abcd')}"
            target = random.choice([new_path, random.choice(paths[1:] or [new_path])])
            flags = random.choice([0, 0, RENAME_NOREPLACE, RENAME_NOREPLACE, RENAME_EXCHANGE])
            libc.renameat2(AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), flags)
            call, path = random.choice(
                [(os.stat, source), (os.rmdir, source), (os.mkdir, new_path)]
            )
            with contextlib.suppress(OSError):
                call(path)


def count_mounts(source: str) -> int:
    return Path("/proc/self/mounts").read_text().count(f"{source} ")


def main() -> int:
    source = f"cache-{os.getpid()}"
    with Cluster(
        NODE_COUNT, arguments=["--disk-latency", "0us", "--network-rtt", "0us"]
    ) as cluster:
        descriptors = []
        for name in "abcd"[:MOUNT_COUNT]:
            mountpoint = cluster.get_path(0, f"tree/{name}/{MOUNTPOINT_NAME}")
            os.makedirs(mountpoint)
            subprocess.run(["mount", "-t", "tmpfs", source, mountpoint], check=True)
            descriptors.append(os.open(mountpoint, os.O_PATH))
        indexes = [0] if "--control" in sys.argv else list(range(NODE_COUNT)) * 3
        processes = [
            multiprocessing.Process(target=change_tree, args=(cluster.get_path(index, "tree"),))
            for index in indexes
        ]
        for process in processes:
            process.start()
        deadline = get_time() + DURATION_S
        while get_time() < deadline and count_mounts(source) == MOUNT_COUNT:
            time.sleep(0.5)
        actual = count_mounts(source)
        for process in processes:
            process.kill()
        for process in processes:
            process.join()
        for descriptor in descriptors:
            ctypes.CDLL(None).umount2(f"/proc/self/fd/{descriptor}".encode(), MNT_DETACH)
            os.close(descriptor)
    print(f"count of mounts: expected={MOUNT_COUNT} {actual=}")
    return int(actual != MOUNT_COUNT)


if __name__ == "__main__":
    exit_with_verdict(main)
