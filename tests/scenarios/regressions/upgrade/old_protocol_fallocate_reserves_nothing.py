"""Under protocol 1.3, a write to a range that posix_fallocate has reserved gives no ENOSPC.

--control stays at protocol 1.4.
"""

import errno
import os
import sys
from typing import BinaryIO

from fault_cluster import (
    KIB,
    MIB,
    Cluster,
    exit_with_verdict,
    run_rollfs,
)

IS_CONTROL = "--control" in sys.argv
SIZE = 8 * MIB


def write_until_full(file: BinaryIO, max_size: int) -> int:
    written_size = 0
    try:
        while written_size < max_size:
            written_size += file.write(b"x" * 64 * KIB)
    except OSError as error:
        assert error.errno == errno.ENOSPC, error
    return written_size


def run_test() -> int:
    with Cluster(2, "96M") as cluster:
        if not IS_CONTROL:
            run_rollfs("upgrade", "rollback", cluster.get_path(0))
        with (
            open(cluster.get_path(0, "frame"), "w+b", buffering=0) as frame,
            open(cluster.get_path(1, "filler"), "wb", buffering=0) as filler,
        ):
            os.posix_fallocate(frame.fileno(), 0, SIZE)
            write_until_full(filler, 96 * MIB)
            written_size = write_until_full(frame, SIZE)
    print(f"bytes written to the allocated range: expected {SIZE}, actual {written_size}")
    return int(written_size != SIZE)


if __name__ == "__main__":
    exit_with_verdict(run_test)
