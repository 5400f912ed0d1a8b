"""A process that survives a crash of the daemon can read its unsynced scratch file.

--control calls fsync before the crash.
"""

import errno
import os
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict
from node_log import wait_for_log_line


def main() -> int:
    with ControlledCluster(2) as cluster:
        descriptor = os.open(cluster.get_path(1, "scratch"), os.O_RDWR | os.O_CREAT)
        os.unlink(cluster.get_path(1, "scratch"))
        time.sleep(0.5)  # A write stays in the cache only once the unlink is durable.
        os.write(descriptor, b"data")
        if "--control" in sys.argv:
            os.fsync(descriptor)
        cluster.control_node(1, "crash")
        wait_for_log_line(cluster, 1, b"has rejoined")
        try:
            with open(descriptor, "rb", buffering=0):
                result = os.pread(descriptor, 10, 0).decode()
        except OSError as error:
            result = errno.errorcode[error.errno]
    print(f"pread of the open, unlinked file: expected data, actual {result}")
    return int(result != "data")


if __name__ == "__main__":
    exit_with_verdict(main)
