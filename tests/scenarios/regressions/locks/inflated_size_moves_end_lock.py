"""A lock with SEEK_END is right during a pause of the disk, which inflates the cached size.

So are the other calls that use that size after the pause. --control omits it.
"""

import fcntl
import os
import struct
import sys
import termios
import time

from fault_cluster import MIB, ControlledCluster, exit_with_verdict, get_time, write_file
from regressions.sizes.crash_forgets_truncating_thread import get_cached_size

SIZE, PAUSE_DURATION = 1000, 8


def try_lock(descriptor: int, whence: int, start: int) -> bool:
    try:
        lock = struct.pack("hhqqq", fcntl.F_WRLCK, whence, start, 100, 0)
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, lock)
    except BlockingIOError:
        return False
    return True


def duplicate_content(descriptor: int) -> int:
    try:
        return os.copy_file_range(descriptor, descriptor, MIB, 0, SIZE)
    except OSError as error:
        return -error.errno


def main() -> int:
    with ControlledCluster(2) as cluster:
        path, remote_path = (cluster.get_path(node, "file") for node in (0, 1))
        write_file(path, b"x" * SIZE)
        with open(path, "r+b") as file, open(remote_path, "r+b") as remote_file:
            if "--control" not in sys.argv:
                cluster.inject_fault("pause-disk", "--duration", f"{PAUSE_DURATION}s")
                deadline = get_time() + PAUSE_DURATION
                while get_cached_size(file.fileno()) == SIZE:
                    assert get_time() < deadline, "the pause has not inflated the cached size"
                    time.sleep(0.05)
            results = [
                try_lock(file.fileno(), os.SEEK_END, -100),
                try_lock(remote_file.fileno(), os.SEEK_SET, SIZE - 100),
                os.fstat(file.fileno()).st_size,
                *struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4))),
                duplicate_content(file.fileno()),
            ]
            os.pwrite(remote_file.fileno(), b"z", 0)
            results += [
                try_lock(file.fileno(), os.SEEK_END, -100),
                try_lock(remote_file.fileno(), os.SEEK_SET, 2 * SIZE - 100),
            ]
    expected = [True, False, SIZE, SIZE, SIZE, True, False]
    print(f"2 locks, fstat, FIONREAD, copy, 2 locks: expected {expected}, actual {results}")
    return int(results != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
