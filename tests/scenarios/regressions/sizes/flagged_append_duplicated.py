"""After a daemon crash, a write loop duplicates no part of an RWF_APPEND that used io_uring.

The daemon is killed while one part of the call waits for the disk. Either a later call must fail,
or the file must have exactly the acknowledged size. --uninspectable uses pwritev2 from outside the
daemon's PID namespace instead, and --control from inside.
"""

import ctypes
import multiprocessing
import os
import signal
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, write_file
from io_uring import IORING_OP_WRITE, Ring
from pid_namespace import find_daemon, mount_node

IS_CONTROL = "--control" in sys.argv
IS_TRACED = IS_CONTROL or "--uninspectable" not in sys.argv
SIZE, JOB_COUNT, ROUND_COUNT = 32 * MIB, 10, 1 if IS_CONTROL else 3


def append_buffer(descriptor: int, size: int) -> int:
    buffer = ctypes.create_string_buffer(b"x" * size, size)
    if IS_CONTROL or not IS_TRACED:
        return os.pwritev(descriptor, [buffer], 0, os.RWF_APPEND)
    ring, address = Ring(), ctypes.addressof(buffer)
    ring.submit_entry(IORING_OP_WRITE, 0, descriptor, 0, address, size, os.RWF_APPEND)
    if (result := ring.wait_for_result()) < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def append_buffers(path: str) -> int | None:
    """Returns the acknowledged size, or None if a call has failed."""
    try:
        with open(path, "r+b") as file:
            acknowledged_size = sum(append_buffer(file.fileno(), size) for size in (SIZE, 2 * MIB))
            os.fsync(file.fileno())
        return acknowledged_size
    except OSError:
        return None


def main() -> int:
    with (
        Cluster(1, "2G", ["--disk-latency", "100ms"]) as cluster,
        mount_node(cluster, IS_TRACED) as mountpoint,
        multiprocessing.Pool(JOB_COUNT, signal.signal, (signal.SIGTERM, signal.SIG_DFL)) as pool,
    ):
        for round_index in range(ROUND_COUNT):
            process_id, calls = find_daemon(mountpoint), {}
            paths = [f"{mountpoint}/log{round_index}.{index}" for index in range(JOB_COUNT)]
            for path in paths:
                write_file(path, b"")
            for path in paths:
                calls[path] = pool.apply_async(append_buffers, (path,))
                time.sleep(0.03)
            time.sleep(1.2 + 0.03 * round_index)
            os.kill(process_id, signal.SIGKILL)
            sizes = [(call.get(120), os.stat(path).st_size) for path, call in calls.items()]
            print(f"acknowledged sizes (None after an error) and actual sizes: {sizes}")
            if any(expected not in (None, actual) for expected, actual in sizes):
                return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
