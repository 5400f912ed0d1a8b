"""The failure of a node in the middle of a fallocate withholds at most 128 MiB.

Node 1 preallocates 850 MiB of a volume of 1 GiB. It loses the disk at one of the writes of that
call, and is killed. Node 0 truncates the file, and allocates the space that statfs shows. Each
round selects a later write. --control kills node 1 after the call has returned.
"""

import contextlib
import os
import sys
import time

from fault_cluster import (
    MIB,
    ControlledCluster,
    exit_with_verdict,
    get_time,
    run_rollfs,
    write_file,
)
from uncommitted_changes import start_call

FILE_SIZE = 850 * MIB
MAX_WITHHELD_SIZE = 128 * MIB
ALLOCATION_SIZE = 16 * MIB
RECOVERY_TIMEOUT = 60


def wait_for_recovery(cluster: ControlledCluster) -> None:
    deadline = get_time() + RECOVERY_TIMEOUT
    while get_time() < deadline:
        status = cluster.get_status(0)
        if status and len(status["members"]) == 1 and not status["recoveries"]:
            return
        time.sleep(0.1)
    raise RuntimeError(f"node=1 is not recovered after {RECOVERY_TIMEOUT} s")


def preallocate_file(path: str) -> None:
    with open(path, "r+b") as file:
        os.posix_fallocate(file.fileno(), 0, FILE_SIZE)


def measure_unusable_size(path: str) -> int:
    with open(path, "wb") as file, contextlib.suppress(OSError):
        for offset in range(0, 2 * FILE_SIZE, ALLOCATION_SIZE):
            os.posix_fallocate(file.fileno(), offset, ALLOCATION_SIZE)
    usage = os.statvfs(path)
    os.truncate(path, 0)
    return usage.f_bavail * usage.f_frsize


def run_round(cluster: ControlledCluster, skipped_write_count: int) -> int:
    write_file(cluster.get_path(1, "file"), b"x")
    time.sleep(2)
    if "--control" in sys.argv:
        preallocate_file(cluster.get_path(1, "file"))
    else:
        cluster.inject_fault(
            "hold-write", "--node", 1, "--disconnect", "--skip", skipped_write_count
        )
        start_call(preallocate_file, cluster.get_path(1, "file"))
    cluster.control_node(1, "kill")
    wait_for_recovery(cluster)
    unusable_size = measure_unusable_size(cluster.get_path(0, "file"))
    cluster.inject_fault("heal")
    cluster.inject_fault("release-writes")
    run_rollfs("node", "end-quarantine", cluster.get_path(0))
    cluster.control_node(1, "start")
    return unusable_size


def main() -> int:
    limit = MAX_WITHHELD_SIZE + ALLOCATION_SIZE
    with ControlledCluster(2) as cluster:
        for skipped_write_count in (2, 3, 4, 1, 5):
            unusable_size = run_round(cluster, skipped_write_count)
            print(f"skipped_write_count={skipped_write_count}: {unusable_size // MIB} MiB")
            if unusable_size > limit:
                break
    print(f"free MiB at ENOSPC: expected<={limit // MIB} actual={unusable_size // MIB}")
    return int(unusable_size > limit)


if __name__ == "__main__":
    exit_with_verdict(main)
