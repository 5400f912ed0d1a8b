"""A handled signal during a disk pause does not fail flock.

The whole disk pauses for 6 s. A process of node 0 with an SA_RESTART timer calls flock on a free
file. The call fails with EIO. Nobody is evicted, and afterward node 1 cannot get the lock that node
0 was refused. The control omits the timer.
"""

import errno
import fcntl
import signal
import sys
import time
from typing import BinaryIO

from fault_cluster import Cluster, exit_with_verdict, write_file


def call_flock(file: BinaryIO, operation: int) -> str:
    try:
        fcntl.flock(file, operation)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "granted"


def run_test(is_control: bool) -> tuple[str, str]:
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.siginterrupt(signal.SIGALRM, False)
    with Cluster(2) as cluster:
        write_file(cluster.get_path(0, "queue.lock"), b"")
        with (
            open(cluster.get_path(0, "queue.lock")) as local_file,
            open(cluster.get_path(1, "queue.lock")) as remote_file,
        ):
            fcntl.flock(local_file, fcntl.LOCK_EX)
            fcntl.flock(local_file, fcntl.LOCK_UN)
            cluster.inject_fault("pause-disk", "--duration", "6s")
            time.sleep(4)
            if not is_control:
                signal.setitimer(signal.ITIMER_REAL, 0.5)
            local_result = call_flock(local_file, fcntl.LOCK_EX)
            time.sleep(3)
            cluster.wait_until_healthy()
            return local_result, call_flock(remote_file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def main() -> int:
    results = run_test("--control" in sys.argv)
    expected_results = ("granted", "EAGAIN")
    print(f"flock on node 0, then on node 1: expected={expected_results} actual={results}")
    return int(results != expected_results)


if __name__ == "__main__":
    exit_with_verdict(main)
