"""Of two uninspectable processes that wait for each other's POSIX lock, one gets EDEADLK.

--control runs the daemon in their PID namespace.
"""

import errno
import fcntl
import multiprocessing
import os
import sys
from multiprocessing.synchronize import Barrier

from fault_cluster import Cluster, exit_with_verdict, write_file
from pid_namespace import mount_node
from uncommitted_changes import get_error

TIMEOUT = 5


def lock_both_bytes(path: str, first_offset: int, barrier: Barrier) -> None:
    descriptor = os.open(path, os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, first_offset)
    barrier.wait()
    sys.exit(get_error(fcntl.lockf, descriptor, fcntl.LOCK_EX, 1, 1 - first_offset))


def main() -> int:
    with Cluster(1) as cluster, mount_node(cluster, "--control" in sys.argv) as mountpoint:
        path, barrier = f"{mountpoint}/table", multiprocessing.Barrier(3)
        write_file(path, b"")
        jobs = [
            multiprocessing.Process(
                target=lock_both_bytes, args=(path, offset, barrier), daemon=True
            )
            for offset in (0, 1)
        ]
        for job in jobs:
            job.start()
        barrier.wait(120)
        for job in jobs:
            job.join(TIMEOUT)
        for job in jobs:
            job.kill()
            job.join()
    actual = [job.exitcode for job in jobs]
    print(f"exit statuses: expected one of {errno.EDEADLK}, {actual=}")
    return int(errno.EDEADLK not in actual)


if __name__ == "__main__":
    exit_with_verdict(main)
