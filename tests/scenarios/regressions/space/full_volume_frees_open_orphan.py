"""An open, fsynced, unlinked file survives a crash of both daemons on a full volume.

Node 1 restarts 2 s after node 0, on which a write fails with ENOSPC meanwhile. --control omits
that write.
"""

import contextlib
import errno
import os
import signal
import sys
import time

from fault_cluster import MIB, ControlledCluster, exit_with_verdict
from node_log import wait_for_log_line


def fill_volume(path: str) -> None:
    with open(path, "ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(b"x" * MIB)


def main() -> int:
    with ControlledCluster(2, size="512M") as cluster:
        process_id = cluster.wait_until_healthy()[1]["pid"]
        descriptor = os.open(cluster.get_path(1, "scratch"), os.O_RDWR | os.O_CREAT)
        os.unlink(cluster.get_path(1, "scratch"))
        os.write(descriptor, b"data")
        os.fsync(descriptor)
        fill_volume(cluster.get_path(0, "filler"))
        os.kill(process_id, signal.SIGSTOP)  # Delays the restart, as a core dump does.
        try:
            cluster.control_node(0, "crash")
            wait_for_log_line(cluster, 0, b"has rejoined")
            if "--control" not in sys.argv:
                fill_volume(cluster.get_path(0, "filler"))
            time.sleep(2)
        finally:
            os.kill(process_id, signal.SIGKILL)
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
