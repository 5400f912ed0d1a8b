"""Under protocol 1.3, FALLOC_FL_ZERO_RANGE succeeds, and keeps the blocks of a file.

Another node keeps appending to the full volume. --control stays at protocol 1.4.
"""

import contextlib
import ctypes
import os
import sys
import threading

from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs

FILE_SIZE, FALLOC_FL_ZERO_RANGE, ROUND_COUNT = 64 * MIB, 16, 5
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]


def fill_volume(path: str, full_event: threading.Event, stop_event: threading.Event) -> None:
    with open(path, "wb", buffering=0) as file:
        while not stop_event.wait(0.01):
            with contextlib.suppress(OSError):
                while True:
                    file.write(b"x" * MIB)
            full_event.set()


def zero_file(descriptor: int) -> int:
    for _ in range(ROUND_COUNT):
        os.pwrite(descriptor, b"data", 0)
        has_failed = LIBC.fallocate(descriptor, FALLOC_FL_ZERO_RANGE, 0, FILE_SIZE) != 0
        error_number = ctypes.get_errno() if has_failed else 0
        data, allocated_size = os.pread(descriptor, 4, 0), os.fstat(descriptor).st_blocks * 512
        print(f"errno={error_number} data={data!r} allocated {allocated_size} of {FILE_SIZE}")
        if allocated_size < FILE_SIZE or has_failed or data != bytes(4):
            return 1
    return 0


def main() -> int:
    with Cluster(2, size="512M") as cluster:
        if "--control" not in sys.argv:
            run_rollfs("upgrade", "rollback", cluster.get_path(0))
        with open(cluster.get_path(1, "file"), "w+b", buffering=0) as file:
            file.write(b"y" * FILE_SIZE)
            full_event, stop_event = threading.Event(), threading.Event()
            arguments = (cluster.get_path(0, "filler"), full_event, stop_event)
            filler = threading.Thread(target=fill_volume, args=arguments)
            filler.start()
            try:
                return zero_file(file.fileno()) if full_event.wait(120) else 2
            finally:
                stop_event.set()
                filler.join()


if __name__ == "__main__":
    exit_with_verdict(main)
