"""An exclusive flock on one directory succeeds on two nodes at once.

--control locks a regular file.
"""

import contextlib
import fcntl
import os
import sys

from fault_cluster import (
    Cluster,
    exit_with_verdict,
)

IS_CONTROL = "--control" in sys.argv


def run_test() -> int:
    with Cluster(2) as cluster:
        (os.mknod if IS_CONTROL else os.mkdir)(cluster.get_path(0, "lock"))
        descriptors, holder_count = (
            [os.open(cluster.get_path(node, "lock"), os.O_RDONLY) for node in range(2)],
            0,
        )
        for descriptor in descriptors:
            with contextlib.suppress(OSError):
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                holder_count += 1
        for descriptor in descriptors:
            os.close(descriptor)
    print(f"holders of the exclusive lock: expected at most 1, actual {holder_count}")
    return int(holder_count > 1)


if __name__ == "__main__":
    exit_with_verdict(run_test)
