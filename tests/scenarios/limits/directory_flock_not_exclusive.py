"""An exclusive flock on a directory has one holder per node, and on a file one in all."""

import contextlib
import fcntl
import os

from fault_cluster import (
    Cluster,
    exit_with_verdict,
)


def count_holders(cluster: Cluster, name: str) -> int:
    descriptors = [os.open(cluster.get_path(node, name), os.O_RDONLY) for node in (0, 0, 1, 1)]
    holder_count = 0
    for descriptor in descriptors:
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            holder_count += 1
    for descriptor in descriptors:
        os.close(descriptor)
    return holder_count


def run_test() -> int:
    with Cluster(2) as cluster:
        os.mkdir(cluster.get_path(0, "directory"))
        os.mknod(cluster.get_path(0, "file"))
        counts = [count_holders(cluster, name) for name in ("directory", "file")]
    print(f"holders of the exclusive locks: expected [2, 1], actual {counts}")
    return int(counts != [2, 1])


if __name__ == "__main__":
    exit_with_verdict(run_test)
