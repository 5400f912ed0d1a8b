"""The death of a node does not tear the 2 MiB of stores of one unlock.

In a loop, each job locks a byte, stores a generation number to every other page, and unlocks.
After their node is killed, each file must hold a prefix of its stores in program order. --munmap
stores 256 KiB without a lock and commits them by munmap. --control stores 256 KiB under the lock.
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

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict, read_file, write_file
from shared_mapping import map_file, unmap_file

IS_CONTROL, USES_MUNMAP = "--control" in sys.argv, "--munmap" in sys.argv
SIZE = 512 * KIB if IS_CONTROL or USES_MUNMAP else 4 * MIB
JOB_COUNT, STRIDE = 12, 2 * mmap.PAGESIZE
OFFSETS = random.Random(1).sample(range(0, SIZE, STRIDE), SIZE // STRIDE)


def store_pages(path: str, delay: float, barrier: Barrier, committed: Event) -> None:
    write_file(path, bytes(SIZE))
    descriptor = os.open(path, os.O_RDWR)
    barrier.wait(120)
    time.sleep(delay)
    with contextlib.suppress(OSError):
        for generation in range(1, 256):
            mapping = map_file(descriptor, SIZE)
            if IS_CONTROL or not USES_MUNMAP:
                fcntl.lockf(descriptor, fcntl.LOCK_EX, 1)
            for offset in OFFSETS:
                mapping[offset] = generation
            if not USES_MUNMAP:
                fcntl.lockf(descriptor, fcntl.LOCK_UN, 1)
            unmap_file(mapping)
            if generation == 2:
                committed.set()


def is_prefix(data: bytes) -> bool:
    generations = [data[offset] for offset in OFFSETS]
    return generations == sorted(generations, reverse=True)


def main() -> int:
    with Cluster(2, arguments=["--disk-latency", "20ms"]) as cluster:
        barrier, committed = multiprocessing.Barrier(JOB_COUNT), multiprocessing.Event()
        jobs = [
            multiprocessing.Process(
                target=store_pages,
                args=(cluster.get_path(1, f"state{index}"), index * 0.17, barrier, committed),
                daemon=True,
            )
            for index in range(JOB_COUNT)
        ]
        for job in jobs:
            job.start()
        assert committed.wait(120), "no job has committed generation=2"
        time.sleep(0.5)
        cluster.control_node(1, "kill")
        for job in jobs:
            job.kill()
        torn_count = sum(
            not is_prefix(read_file(cluster.get_path(0, f"state{index}")))
            for index in range(JOB_COUNT)
        )
    print(f"files with a later store but not an earlier one: expected 0, actual {torn_count}")
    return int(torn_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
