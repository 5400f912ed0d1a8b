"""Under protocol 1.3, a posix_fallocate of over 1 GiB keeps what another node writes meanwhile.

--control stays at protocol 1.4.
"""

import multiprocessing
import os
import sys
import time

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict, get_time, run_rollfs

FILE_SIZE, DATA, DISTANCE, TIMEOUT = 1025 * MIB, b"x" * (256 * KIB), 4 * MIB, 50


def allocate_file(path: str) -> None:
    os.posix_fallocate(os.open(path, os.O_RDWR), 0, FILE_SIZE)


def main() -> int:
    with Cluster(2, size="4G") as cluster:
        if "--control" not in sys.argv:
            run_rollfs("upgrade", "rollback", cluster.get_path(0))
        allocator = multiprocessing.Process(target=allocate_file, args=[cluster.get_path(0, "f")])
        with open(cluster.get_path(1, "f"), "w+b", buffering=0) as file:
            descriptor, deadline = file.fileno(), get_time() + TIMEOUT
            allocator.start()
            while not (size := os.fstat(descriptor).st_size) and allocator.is_alive():
                time.sleep(0.01)
            offset = min(size + DISTANCE, FILE_SIZE - len(DATA))
            os.pwrite(descriptor, DATA, offset)
            os.fsync(descriptor)
            while (
                allocator.is_alive()
                and os.fstat(descriptor).st_blocks * 512 < offset + 2 * len(DATA)
                and get_time() < deadline
            ):
                time.sleep(0.2)
            allocator.kill()
            allocator.join()
            zero_count = os.pread(descriptor, len(DATA), offset).count(0)
    print(f"zero bytes in the fsynced data: expected 0, actual {zero_count}")
    return int(zero_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
