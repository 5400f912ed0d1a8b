"""With `durability=close`, a daemon crash fails only the descriptors whose data it has lost.

A live upgrade precedes the crash, and must lose nothing.
"""

import errno
import json
import os
import signal
import time

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, read_file, run_rollfs
from uncommitted_changes import get_error

RECORD = b"r" * 1000
RECORD_COUNT = 20
# Exceeds the commit interval and the interval at which the daemon notes the commits.
IDLE_DURATION = 1.5


def write_records(descriptor: int) -> None:
    for _ in range(RECORD_COUNT):
        os.write(descriptor, RECORD)


def crash_daemon(mountpoint: str) -> None:
    os.kill(json.loads(run_rollfs("status", mountpoint, "--json").stdout)["pid"], signal.SIGKILL)


def run_test() -> int:
    with ControlledCluster(2, arguments=("-o", "durability=close")) as cluster:
        idle, closed, busy = (
            os.open(cluster.get_path(1, name), os.O_WRONLY | os.O_CREAT)
            for name in ("idle", "closed", "busy")
        )
        write_records(idle)
        upgrade = ("upgrade", "node", cluster.get_path(1), "--binary", BINARY)
        cluster.controller.apply(run_rollfs, upgrade)
        for descriptor in (idle, busy):
            write_records(descriptor)
        time.sleep(IDLE_DURATION)
        write_records(closed)
        os.close(closed)
        cluster.control_node(1, "disconnect-disk")
        write_records(busy)
        cluster.controller.apply(crash_daemon, (cluster.get_path(1),))
        cluster.control_node(1, "reconnect-disk")

        write_records(idle)
        os.close(idle)
        errors = [get_error(call, busy) for call in (os.fsync, os.close)]
        os.chdir(cluster.get_path(0))
        results = {
            "an idle writer continues": read_file("idle") == RECORD * 3 * RECORD_COUNT,
            "a closed file is complete": read_file("closed") == RECORD * RECORD_COUNT,
            "it can be renamed": get_error(os.rename, "closed", "final") == 0,
            "fsync and close give EIO after a loss": errors == [errno.EIO] * 2,
            "so does a read on another node": get_error(read_file, "busy") == errno.EIO,
        }
    print(results)
    return int(not all(results.values()))


if __name__ == "__main__":
    exit_with_verdict(run_test)
