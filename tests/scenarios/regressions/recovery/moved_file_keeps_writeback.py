"""Writes are durable after another node has moved their file out of a deferring directory.

All mounts have the default options, and no ancestor of the file has user.rollfs.durability at the
time of the writes. --control renames the file on the node of the writer.
"""

import contextlib
import os
import signal
import sys
import time

from fault_cluster import (
    Cluster,
    exit_with_verdict,
    read_file,
)

IS_CONTROL = "--control" in sys.argv
RECORD, RECORD_COUNT = b"record\n", 20


def run_test() -> int:
    with Cluster(2) as cluster:
        process_group = os.getpgid(cluster.wait_until_healthy()[1]["pid"])
        for name in ("renders", "ledgers"):
            os.mkdir(cluster.get_path(0, name))
        os.setxattr(cluster.get_path(0, "renders"), "user.rollfs.durability", b"close")
        descriptor = os.open(cluster.get_path(1, "renders/log"), os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, b"header\n")
        os.fsync(descriptor)
        node = 1 if IS_CONTROL else 0
        os.rename(cluster.get_path(node, "renders/log"), cluster.get_path(node, "ledgers/log"))
        time.sleep(3)
        for _ in range(RECORD_COUNT):
            os.write(descriptor, RECORD)
        os.killpg(process_group, signal.SIGKILL)
        with contextlib.suppress(OSError):
            os.close(descriptor)
        record_count = read_file(cluster.get_path(0, "ledgers/log")).count(RECORD)
    print(
        f"returned writes that another node reads: expected {RECORD_COUNT}, actual {record_count}"
    )
    return int(record_count != RECORD_COUNT)


if __name__ == "__main__":
    exit_with_verdict(run_test)
