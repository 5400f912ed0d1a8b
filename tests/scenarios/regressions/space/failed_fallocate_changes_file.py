"""Under protocol 1.3, an fallocate that fails with ENOSPC leaves the size unchanged.

Two nodes each allocate 60% of the free space at once. --control stays at protocol 1.3.
"""

import errno
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, run_rollfs


def get_size_after_failure(path: str, size: int, barrier: threading.Barrier) -> int | None:
    with open(path, "wb", buffering=0) as file:
        barrier.wait()
        try:
            os.posix_fallocate(file.fileno(), 0, size)
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
            return os.fstat(file.fileno()).st_size
    return None


def main() -> int:
    with Cluster(2) as cluster, ThreadPoolExecutor(2) as executor:
        if "--control" not in sys.argv:
            run_rollfs("upgrade", "rollback", cluster.get_path(0))
        usage, barrier = os.statvfs(cluster.get_path(0)), threading.Barrier(2)
        size = usage.f_bavail * 6 // 10 * usage.f_frsize
        paths = [cluster.get_path(node, f"file{node}") for node in range(2)]
        sizes = list(executor.map(lambda path: get_size_after_failure(path, size, barrier), paths))
    print(f"sizes after ENOSPC (None is a success): expected 0, actual {sizes}")
    return int(any(sizes))


if __name__ == "__main__":
    exit_with_verdict(main)
