"""An uninspectable io_uring write that fails with EFAULT keeps the fsynced data of another node.

The cached size is outdated, since the daemon is paused until its eviction. --control runs the
daemon in the PID namespace of the writer.
"""

import errno
import os
import select
import signal
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file
from io_uring import IORING_OP_WRITE, Ring
from pid_namespace import find_daemon, mount_node

INVALID_ADDRESS = 4096


def main() -> int:
    expected = b"record\n" * 1000
    with (
        Cluster(1) as cluster,
        mount_node(cluster, "--control" in sys.argv) as mountpoint,
    ):
        daemon_pid = find_daemon(mountpoint)
        with open(f"{mountpoint}/log", "ab") as log:
            select.select([], [log], [])  # Otherwise io_uring waits for a POLL request.
            os.kill(daemon_pid, signal.SIGSTOP)
            write_file(cluster.get_path(0, "log"), expected, "ab")
            ring = Ring()
            ring.submit_entry(IORING_OP_WRITE, 0, log.fileno(), 0, INVALID_ADDRESS, MIB, 0)
            time.sleep(0.1)  # Lets the write read the size.
            os.kill(daemon_pid, signal.SIGCONT)
            result = ring.wait_for_result()
        actual = read_file(cluster.get_path(0, "log"))
    print(f"size after write result={result}: expected {len(expected)}, actual {len(actual)}")
    return 2 if result != -errno.EFAULT else int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
