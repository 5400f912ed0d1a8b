"""An open, unlinked file survives a daemon crash beside a large fallocate or a disk pause.

Between the replay and the rejoin, either another node preallocates 60% of an empty volume, or the
whole disk pauses for 26 s. The control only crashes the daemon.
"""

import errno
import os
import signal
import sys
import time
from collections.abc import Callable

from fault_cluster import MIB, Cluster, ControlledCluster, exit_with_verdict, get_time, read_file

PAUSE_DURATION_S = 26


def preallocate_file(cluster: Cluster) -> None:
    for node in (0, 2):  # One of them has not adopted the orphan.
        with open(cluster.get_path(node, "large"), "wb") as file:
            os.posix_fallocate(file.fileno(), 0, 600 * MIB)


def pause_disk(cluster: Cluster) -> None:
    cluster.inject_fault("pause-disk", "--duration", f"{PAUSE_DURATION_S}s")


def wait_for_log_line(cluster: Cluster, node: int, text: bytes) -> None:
    deadline = get_time() + 90
    while text not in read_file(f"{cluster.directory}/logs/node-{node}.log"):
        if get_time() > deadline:
            raise RuntimeError(f"the log of node={node} lacks text={text!r}")
        time.sleep(0.01)


def read_after_crash(trigger: Callable[[Cluster], None]) -> str:
    with ControlledCluster(3) as cluster:
        process_id = cluster.wait_until_healthy()[1]["pid"]
        descriptor = os.open(cluster.get_path(1, "scratch"), os.O_RDWR | os.O_CREAT)
        os.unlink(cluster.get_path(1, "scratch"))
        os.write(descriptor, b"data")
        os.fsync(descriptor)
        # The stop makes the replay and the trigger precede the restart also on a busy machine.
        os.kill(process_id, signal.SIGSTOP)
        wait_for_log_line(cluster, 0, b"is recovered")
        time.sleep(0.5)
        if "--control" not in sys.argv:
            trigger(cluster)
        time.sleep(1)
        os.kill(process_id, signal.SIGKILL)
        wait_for_log_line(cluster, 1, b"has rejoined")
        try:
            with open(descriptor, "rb", buffering=0):
                return os.pread(descriptor, 10, 0).decode()
        except OSError as error:
            return errno.errorcode[error.errno]


def main() -> int:
    triggers = (preallocate_file, pause_disk)
    results = {trigger.__name__: read_after_crash(trigger) for trigger in triggers}
    print(f"pread of the open, unlinked file: expected data, actual {results}")
    return int(set(results.values()) != {"data"})


if __name__ == "__main__":
    exit_with_verdict(main)
