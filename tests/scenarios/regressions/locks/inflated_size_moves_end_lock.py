"""Under protocol 1.2, calls that use the cached size are right after an fstat().

Locks need no fstat(). Another node only overwrites one byte. --control omits the first.
"""

import fcntl
import os
import struct
import sys
import termios

from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file

SIZE = 1000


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
    with Cluster(2, arguments=["--format", "1"]) as cluster:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        path, remote_path = (cluster.get_path(node, "file") for node in (0, 1))
        write_file(path, b"x" * SIZE)
        with open(path, "r+b") as file, open(remote_path, "r+b") as remote_file:
            if "--control" not in sys.argv:
                os.pwrite(remote_file.fileno(), b"y", 0)
            results = [
                os.fstat(file.fileno()).st_size,
                *struct.unpack("i", fcntl.ioctl(file, termios.FIONREAD, bytes(4))),
                try_lock(file.fileno(), os.SEEK_END, -100),
                try_lock(remote_file.fileno(), os.SEEK_SET, SIZE - 100),
                duplicate_content(file.fileno()),
            ]
            os.pwrite(remote_file.fileno(), b"z", 0)
            results += [
                try_lock(file.fileno(), os.SEEK_END, -100),
                try_lock(remote_file.fileno(), os.SEEK_SET, 2 * SIZE - 100),
            ]
    expected = [SIZE, SIZE, True, False, SIZE, True, False]
    print(f"fstat, FIONREAD, 2 locks, copy, 2 locks: expected {expected}, actual {results}")
    return int(results != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
