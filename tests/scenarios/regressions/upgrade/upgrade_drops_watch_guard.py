"""After a live upgrade, a node keeps watching its open files when its lock cache turns over.

Node 0 keeps a log open while node 1 appends to it. Node 0 is upgraded live under protocol 1.2, and
then uses more files than its cache holds. Node 2 appends a record and calls fsync. On node 0,
sendfile omits that record, and a write with RWF_APPEND overwrites it.
--control omits the live upgrade.
"""

import os
import sys
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

RECORD_SIZE = 100
FILE_COUNT = 15000  # Exceeds the limit of cached locks for cache_size=16M.


def count_sendfile_bytes(descriptor: int) -> int:
    target, size = os.memfd_create("copy"), 0
    while count := os.sendfile(target, descriptor, size, 1 << 20):
        size += count
    os.close(target)
    return size


def run_test() -> int:
    with Cluster(3, "4G", arguments=["-o", "cache_size=16M"]) as cluster:
        write_file(cluster.get_path(1, "log"), b"A" * RECORD_SIZE)
        with open(cluster.get_path(0, "log"), "r+b", buffering=0) as log:
            write_file(cluster.get_path(1, "log"), b"B" * RECORD_SIZE, "ab")
            if "--control" not in sys.argv:
                run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
            os.mkdir(cluster.get_path(0, "frames"))
            for index in range(FILE_COUNT):
                os.close(os.open(cluster.get_path(0, f"frames/{index}"), os.O_CREAT | os.O_WRONLY))
            time.sleep(2)
            write_file(cluster.get_path(2, "log"), b"C" * RECORD_SIZE, "ab")
            copied_size = count_sendfile_bytes(log.fileno())
            os.pwritev(log.fileno(), [b"D" * RECORD_SIZE], 0, os.RWF_APPEND)
        records = read_file(cluster.get_path(1, "log"))[::RECORD_SIZE].decode()
    expected, actual = (3 * RECORD_SIZE, "ABCD"), (copied_size, records)
    print(f"(sendfile size, records): expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
