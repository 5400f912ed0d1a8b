"""Writes to scratch files succeed after a fragmented file is removed.

Two files grow in alternating appends of 4 KiB, and one is removed, which leaves free single blocks.
With the default options, 32 threads then write 8 MiB each to an unlinked open file. All must
succeed: over 90 GiB are free (SPC-1, SPC-6, ORP-1). The control does not remove the file.
"""

import contextlib
import errno
import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import BinaryIO

from fault_cluster import MIB, exit_with_verdict
from fragmentation import start_fragmented_cluster

IS_CONTROL = "--control" in sys.argv
APPEND_COUNT = 60_000
WRITER_COUNT = 32
SCRATCH_SIZE_MIB = 8


def write_scratch_file(file: BinaryIO) -> str:
    try:
        for _ in range(SCRATCH_SIZE_MIB):
            file.write(b"s" * MIB)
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
        time.sleep(10)
        files = [
            stack.enter_context(open(cluster.get_path(0, f"scratch{index}"), "w+b", buffering=0))
            for index in range(WRITER_COUNT)
        ]
        for file in files:
            os.unlink(file.name)
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            results = dict(Counter(executor.map(write_scratch_file, files)))
        usage = os.statvfs(cluster.get_path(0))
    expected = {"ok": WRITER_COUNT}
    print(
        f"with {usage.f_bavail * usage.f_frsize >> 30} GiB free: expected {expected}, "
        f"actual {results}"
    )
    return 0 if results == expected else 1


if __name__ == "__main__":
    exit_with_verdict(run_test)
