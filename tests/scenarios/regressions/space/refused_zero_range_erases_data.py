"""A FALLOC_FL_ZERO_RANGE that fails with ENOSPC leaves the data of its range unchanged.

The file is in a snapshot. Node 1 keeps filling and freeing the last MiB of the volume, while node 0
zeroes one range of the file after the other. --control omits the calls of node 1.
"""

import contextlib
import ctypes
import errno
import multiprocessing
import os
import sys
import time

from fault_cluster import KIB, Cluster, exit_with_verdict, get_time, run_rollfs, write_file
from regressions.damage.online_repair_fails_on_full_volume import fill_volume

FALLOC_FL_ZERO_RANGE = 16
RANGE_SIZE, RANGE_COUNT, TIMEOUT_S = 64 * KIB, 500, 15
DATA = b"x" * RANGE_SIZE
LIBC = ctypes.CDLL(None, use_errno=True)


def compete_for_space(path: str) -> None:
    while True:
        os.truncate(path, max(0, os.path.getsize(path) - 256 * KIB))
        with contextlib.suppress(OSError), open(path, "ab", buffering=0) as file:
            while True:
                file.write(bytes(32 * KIB))


def zero_range(descriptor: int, offset: int) -> int:
    """Returns the error number, or 0."""
    arguments = FALLOC_FL_ZERO_RANGE, ctypes.c_long(offset), ctypes.c_long(RANGE_SIZE)
    return ctypes.get_errno() if LIBC.fallocate(descriptor, *arguments) else 0


def main() -> int:
    with Cluster(2, "256M") as cluster:
        path, filler_path = cluster.get_path(0, "file"), cluster.get_path(1, "filler")
        write_file(path, DATA * RANGE_COUNT)
        write_file(filler_path, b"")
        run_rollfs("snapshot", "create", cluster.get_path(0), "before")
        fill_volume(filler_path)
        competitor = multiprocessing.Process(target=compete_for_space, args=(filler_path,))
        if "--control" not in sys.argv:
            competitor.start()
        index = refusal_count = erased_count = 0
        deadline = get_time() + TIMEOUT_S
        with open(path, "r+b", buffering=0) as file:
            while index < RANGE_COUNT and not erased_count and get_time() < deadline:
                error = zero_range(file.fileno(), index * RANGE_SIZE)
                if error == errno.ENOSPC:
                    refusal_count += 1
                    erased_count += os.pread(file.fileno(), RANGE_SIZE, index * RANGE_SIZE) != DATA
                    time.sleep(0.002)
                elif error:
                    raise OSError(error, "fallocate")
                else:
                    index += 1
        if competitor.is_alive():
            competitor.kill()
            competitor.join()
    print(f"successful calls: {index}, refused calls: {refusal_count}")
    print(f"refused calls that erased their range: expected=0 actual={erased_count}")
    return int(erased_count > 0) if refusal_count else 2


if __name__ == "__main__":
    exit_with_verdict(main)
