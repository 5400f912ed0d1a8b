"""Of two uninspectable processes that wait for each other's locked file, one gets EDEADLK.

--control runs the daemon in their PID namespace.
"""

import errno
import fcntl
import multiprocessing
import os
import sys
from multiprocessing.synchronize import Barrier

from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node
from uncommitted_changes import get_error


def lock_both_bytes(paths: list[str], first_index: int, barrier: Barrier) -> None:
    descriptors = {path: os.open(path, os.O_RDWR | os.O_CREAT) for path in set(paths)}
    fcntl.lockf(descriptors[paths[first_index]], fcntl.LOCK_EX, 1, first_index)
    barrier.wait()
    index = 1 - first_index
    sys.exit(get_error(fcntl.lockf, descriptors[paths[index]], fcntl.LOCK_EX, 1, index))


def check_deadlock(names: list[str], timeout: float) -> int:
    """Each process locks one byte in each of the two `names`, in opposite orders."""
    with Cluster(1) as cluster, mount_node(cluster, "--control" in sys.argv) as mountpoint:
        paths, barrier = [f"{mountpoint}/{name}" for name in names], multiprocessing.Barrier(3)
        jobs = [
            multiprocessing.Process(
                target=lock_both_bytes, args=(paths, index, barrier), daemon=True
            )
            for index in (0, 1)
        ]
        for job in jobs:
            job.start()
        barrier.wait(120)
        for job in jobs:
            job.join(timeout)
        for job in jobs:
            job.kill()
            job.join()
    actual = [job.exitcode for job in jobs]
    print(f"exit statuses: expected one of {errno.EDEADLK}, {actual=}")
    return int(errno.EDEADLK not in actual)


if __name__ == "__main__":
    exit_with_verdict(lambda: check_deadlock(["first", "second"], timeout=20))
