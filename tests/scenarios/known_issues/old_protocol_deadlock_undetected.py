"""Under protocol 1.1, a cycle of two POSIX lock waits on two nodes hangs instead of giving EDEADLK.

--control stays at protocol 1.2.
"""

import contextlib
import fcntl
import multiprocessing
import sys
from multiprocessing.synchronize import Barrier

from fault_cluster import (
    Cluster,
    exit_with_verdict,
    get_time,
    run_rollfs,
    write_file,
)

IS_CONTROL = "--control" in sys.argv
TIMEOUT = 40


def lock_both_bytes(path: str, first_offset: int, barrier: Barrier) -> None:
    with open(path, "r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 1, first_offset)
        barrier.wait(30)
        with contextlib.suppress(OSError):
            fcntl.lockf(file, fcntl.LOCK_EX, 1, 1 - first_offset)


def run_test() -> int:
    with Cluster(2) as cluster:
        if not IS_CONTROL:
            run_rollfs("upgrade", "rollback", cluster.get_path(0))
        write_file(cluster.get_path(0, "lock"), b"01")
        barrier, deadline = multiprocessing.Barrier(2), get_time() + TIMEOUT
        jobs = [
            multiprocessing.Process(
                target=lock_both_bytes,
                args=(cluster.get_path(node, "lock"), node, barrier),
                daemon=True,
            )
            for node in range(2)
        ]
        for job in jobs:
            job.start()
        for job in jobs:
            job.join(max(0, deadline - get_time()))
        blocked_count = sum(job.is_alive() for job in jobs)
        for job in jobs:
            job.kill()
    print(f"blocked processes after {TIMEOUT} s: expected 0, actual {blocked_count}")
    return int(blocked_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
