"""A live return to 1.3.1 does not let a process that lost its flock write.

A refusal of that return is accepted. --control replaces the daemon with ROLLFS_BINARY instead.
"""

import contextlib
import fcntl
import multiprocessing
import os
import sys
import time
from multiprocessing.synchronize import Barrier

from fault_cluster import (
    BINARY,
    Cluster,
    exit_with_verdict,
    read_file,
    run_rollfs,
    write_file,
)
from releases import PREVIOUS_BINARY

IS_CONTROL = "--control" in sys.argv


def write_under_lock(directory: str, barrier: Barrier) -> None:
    fcntl.flock(os.open(f"{directory}/lock", os.O_CREAT | os.O_WRONLY), fcntl.LOCK_EX)
    barrier.wait(60)
    barrier.wait(150)
    with contextlib.suppress(OSError):
        write_file(f"{directory}/result", b"former holder")


def run_test() -> int:
    with Cluster(3) as cluster:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        barrier = multiprocessing.Barrier(2)
        job = multiprocessing.Process(
            target=write_under_lock, args=(cluster.get_path(1), barrier), daemon=True
        )
        job.start()
        barrier.wait(60)
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        time.sleep(5)
        cluster.wait_until_healthy()
        binary = BINARY if IS_CONTROL else PREVIOUS_BINARY
        upgrade = run_rollfs(
            "upgrade", "node", cluster.get_path(1), "--binary", binary, check=False
        )
        with open(cluster.get_path(0, "lock"), "ab") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            write_file(cluster.get_path(0, "result"), b"current holder")
            barrier.wait(60)
            job.join(60)
            content = read_file(cluster.get_path(0, "result"))
    print(f"upgrade status {upgrade.returncode}: expected b'current holder', actual {content}")
    return int(content != b"current holder")


if __name__ == "__main__":
    exit_with_verdict(run_test)
