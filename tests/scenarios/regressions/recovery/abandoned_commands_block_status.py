"""`status` answers during a stall, also after many other commands have waited and were ended.

While the disk is paused, a monitor runs `snapshot list` 300 times and ends each run at its timeout.
None is left running when `status` starts. --control runs it 10 times.
"""

import contextlib
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, run_rollfs

COMMAND_TIMEOUT = 3
THREAD_COUNT = 30


def list_snapshots(mountpoint: str) -> None:
    with contextlib.suppress(subprocess.TimeoutExpired):
        run_rollfs("snapshot", "list", mountpoint, check=False, timeout=COMMAND_TIMEOUT)


def main() -> int:
    command_count = 10 if "--control" in sys.argv else 300
    with Cluster(2) as cluster, ThreadPoolExecutor(THREAD_COUNT) as executor:
        mountpoint = cluster.get_path(0)
        run_rollfs("snapshot", "create", cluster.get_path(1), "first")
        cluster.inject_fault("pause-disk", "--duration", "400s")
        list(executor.map(list_snapshots, [mountpoint] * command_count))
        result = run_rollfs("status", mountpoint, check=False)
        cluster.inject_fault("heal")
    print(f"exit status of `status`: expected=0 actual={result.returncode} {result.stderr}")
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
