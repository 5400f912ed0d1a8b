"""While its daemon is stopped, close of a read-only descriptor without locks blocks, and SIGKILL
does not end it.

--control omits the pause.
"""

import multiprocessing
import os
import sys
from multiprocessing.synchronize import Barrier

from fault_cluster import Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv
TIMEOUT = 40


def close_file(path: str, barrier: Barrier) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    barrier.wait(30)
    barrier.wait(30)
    os.close(descriptor)


def run_test() -> int:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(0, "file"), b"data")
        barrier = multiprocessing.Barrier(2)
        job = multiprocessing.Process(
            target=close_file, args=(cluster.get_path(1, "file"), barrier), daemon=True
        )
        job.start()
        barrier.wait(30)
        if not IS_CONTROL:
            cluster.control_node(1, "pause")
        barrier.wait(30)
        job.join(5)
        job.kill()
        job.join(TIMEOUT)
        is_blocked = job.is_alive()
        cluster.inject_fault("heal")
    print(
        f"process blocked in close {TIMEOUT} s after SIGKILL: expected False, actual {is_blocked}"
    )
    return int(is_blocked)


if __name__ == "__main__":
    exit_with_verdict(run_test)
