"""After the death of a node, a mapped file holds a prefix of its stores in program order.

In a loop, each job on node 1 locks a byte, stores a generation number to 256 scattered pages of a
file of 8 MiB, and unlocks. The node is killed. --msync uses a file of 2 MiB, no lock, and msync
instead of the unlock. --large keeps the 8 MiB for that.
--control uses a file of 2 MiB with the lock.
"""

import contextlib
import fcntl
import mmap
import multiprocessing
import os
import random
import sys
import time
from multiprocessing.synchronize import Barrier, Event

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file

USES_MSYNC = "--msync" in sys.argv
IS_SMALL = "--control" in sys.argv or (USES_MSYNC and "--large" not in sys.argv)
SIZE = 2 * MIB if IS_SMALL else 8 * MIB
JOB_COUNT, PAGE_COUNT = 16, 256
OFFSETS = random.Random(1).sample(range(0, SIZE, SIZE // PAGE_COUNT), PAGE_COUNT)


def store_pages(path: str, delay: float, barrier: Barrier, committed: Event) -> None:
    write_file(path, bytes(SIZE))
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, SIZE)
    barrier.wait(120)
    time.sleep(delay)
    with contextlib.suppress(OSError):
        for generation in range(1, 256):
            if not USES_MSYNC:
                fcntl.lockf(descriptor, fcntl.LOCK_EX, 1)
            for offset in OFFSETS:
                mapping[offset] = generation
            if USES_MSYNC:
                mapping.flush()
            else:
                fcntl.lockf(descriptor, fcntl.LOCK_UN, 1)
            if generation == 2:
                committed.set()


def is_prefix(data: bytes) -> bool:
    generations = [data[offset] for offset in OFFSETS]
    return generations == sorted(generations, reverse=True)


def main() -> int:
    with Cluster(2, arguments=["--disk-latency", "5ms"]) as cluster:
        barrier, committed = multiprocessing.Barrier(JOB_COUNT), multiprocessing.Event()
        jobs = [
            multiprocessing.Process(
                target=store_pages,
                args=(cluster.get_path(1, f"state{index}"), index * 0.09, barrier, committed),
                daemon=True,
            )
            for index in range(JOB_COUNT)
        ]
        for job in jobs:
            job.start()
        assert committed.wait(120), "no job has committed generation=2"
        time.sleep(1.5)
        cluster.control_node(1, "kill")
        for job in jobs:
            job.kill()
        torn_count = 0
        for index in range(JOB_COUNT):
            with contextlib.suppress(OSError):  # An error reports the loss.
                torn_count += not is_prefix(read_file(cluster.get_path(0, f"state{index}")))
    print(f"files of {JOB_COUNT} without a prefix of the stores: expected=0 actual={torn_count}")
    return int(torn_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
