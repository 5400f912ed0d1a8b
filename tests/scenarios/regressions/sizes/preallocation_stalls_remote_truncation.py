"""A long preallocation lets a truncation on another node proceed.

Node 0 preallocates 4 TiB with FALLOC_FL_KEEP_SIZE. Node 1 shortens the file meanwhile. --control
extends it instead.
"""

import ctypes
import os
import sys
import threading
import time

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, get_time, write_file

FILE_SIZE = 20 * KIB
ALLOCATION_SIZE = 4 << 40
KEEP_SIZE_MODE = 1
STALL_LIMIT = 15


def main() -> int:
    size = FILE_SIZE * 2 if "--control" in sys.argv else FILE_SIZE // 2
    with ControlledCluster(2, "200T", ["--disk-latency", "3ms"]) as cluster:
        write_file(cluster.get_path(1, "file"), b"x" * FILE_SIZE)
        with open(cluster.get_path(0, "file"), "r+b") as file:
            arguments = (KEEP_SIZE_MODE, ctypes.c_long(0), ctypes.c_long(ALLOCATION_SIZE))
            thread = threading.Thread(
                target=ctypes.CDLL(None).fallocate, args=(file.fileno(), *arguments)
            )
            start_time = get_time()
            thread.start()
            time.sleep(0.2)
            os.truncate(cluster.get_path(1, "file"), size)
            duration = get_time() - start_time
            thread.join()
            total_duration = get_time() - start_time
    print(f"seconds of fallocate: {total_duration:.1f}")
    print(f"seconds of truncate: expected<={STALL_LIMIT} actual={duration:.1f}")
    return 2 if total_duration < STALL_LIMIT else int(duration > STALL_LIMIT)


if __name__ == "__main__":
    exit_with_verdict(main)
