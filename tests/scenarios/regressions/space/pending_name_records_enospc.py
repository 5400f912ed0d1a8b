"""Creates can use the free inodes that idle nodes have kept for pending names.

Each of four nodes creates, unlinks and closes 32 scratch files in a shared directory. Node 0 then
creates files until ENOSPC. --control opens with O_WRONLY, so that no name is pending.
"""

import errno
import itertools
import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict

NODE_COUNT = 4


def use_scratch_files(directory: str, count: int) -> None:
    flags = os.O_CREAT | (os.O_WRONLY if "--control" in sys.argv else os.O_RDWR)
    paths = [f"{directory}/{index:0230}" for index in range(count)]
    descriptors = [os.open(path, flags) for path in paths]
    for path in paths:
        os.unlink(path)
    for descriptor in descriptors:
        os.close(descriptor)


def exhaust_inodes(prefix: str) -> None:
    try:
        for index in itertools.count():
            os.mknod(f"{prefix}-{index}")
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def main() -> int:
    with Cluster(NODE_COUNT, "64M") as cluster:
        os.mkdir(cluster.get_path(0, "scratch"))
        for count, node in itertools.product([1] * 10 + [32], range(NODE_COUNT)):
            use_scratch_files(cluster.get_path(node, "scratch"), count)
        for attempt in range(5):
            exhaust_inodes(cluster.get_path(0, str(attempt)))
            time.sleep(1)
        free_count = os.statvfs(cluster.get_path(0)).f_ffree
    print(f"free inodes after five rounds that ended in ENOSPC: expected=0 actual={free_count}")
    return int(free_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
