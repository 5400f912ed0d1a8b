"""The daemon survives many concurrent scratch writes on fragmented free space.

Two files grow in alternating appends of 4 KiB, and one is removed, which leaves free single blocks.
With the default options, 400 threads then write 2 MiB each to an unlinked open file. The daemon
must survive (B3, ORP-1). The control does not remove the file.
"""

import contextlib
import errno
import mmap
import os
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier
from typing import BinaryIO

from fault_cluster import MIB, exit_with_verdict, read_file
from fragmentation import start_fragmented_cluster

IS_CONTROL = "--control" in sys.argv
APPEND_COUNT = 80_000
WRITER_COUNT = 400
SCRATCH_SIZE_MIB = 2
ALIGNED_BUFFER = mmap.mmap(-1, MIB)


def write_scratch_file(file: BinaryIO, barrier: Barrier) -> str:
    barrier.wait()
    try:
        for _ in range(SCRATCH_SIZE_MIB):
            file.write(ALIGNED_BUFFER)
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def run_test() -> int:
    with (
        start_fragmented_cluster(APPEND_COUNT) as cluster,
        contextlib.ExitStack() as stack,
    ):
        if not IS_CONTROL:
            os.unlink(cluster.get_path(0, "removed"))
        time.sleep(8)
        files = [
            stack.enter_context(open(cluster.get_path(0, f"scratch{index}"), "w+b", buffering=0))
            for index in range(WRITER_COUNT)
        ]
        for file in files:
            os.unlink(file.name)
        barrier = threading.Barrier(WRITER_COUNT)
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            results = dict(
                Counter(executor.map(lambda file: write_scratch_file(file, barrier), files))
            )
        log = read_file(f"{cluster.directory}/logs/node-0.log").decode()
    print(*(line for line in log.splitlines() if " error: " in line), sep="\n")
    crash_count = log.count("has crashed")
    print(
        f"expected 0 crashes of the daemon, actual {crash_count}; results of the writers: {results}"
    )
    return 1 if crash_count else 0


if __name__ == "__main__":
    exit_with_verdict(run_test)
