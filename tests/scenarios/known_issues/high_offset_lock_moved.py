"""Under protocol 1.1, two nodes cannot both lock the byte at offset 2^62 of a file of 5 GiB.

--control omits the remote write that inflates the size in the first node's kernel.
"""

import fcntl
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, run_rollfs

LOCK_OFFSET, SIZE = 1 << 62, 5 << 30


def main() -> int:
    with Cluster(2) as cluster:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        with open(cluster.get_path(0, "data"), "w+b", buffering=0) as first:
            first.truncate(SIZE)
            os.fstat(first.fileno())
            with open(cluster.get_path(1, "data"), "r+b", buffering=0) as second:
                if "--control" not in sys.argv:
                    second.write(b"x")
                fcntl.lockf(first, fcntl.LOCK_EX, 1, LOCK_OFFSET)
                try:
                    fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, LOCK_OFFSET)
                except BlockingIOError:
                    return 0
    print("second exclusive lock: expected EAGAIN, actual success")
    return 1


if __name__ == "__main__":
    exit_with_verdict(main)
