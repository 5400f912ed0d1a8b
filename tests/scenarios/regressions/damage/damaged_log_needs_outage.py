"""The files of a crashed node stay readable with one damaged bit in a log entry.

The damaged entry belongs to another file. --control leaves the log intact.
"""

import os
import signal
import subprocess
import sys
import time

from disk_image import flip_bit, list_log_entries
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv


def run_test() -> int:
    with Cluster(2) as cluster:
        statuses = cluster.wait_until_healthy()
        writer = next(node for node, status in enumerate(statuses) if status["node_id"] == 0)
        write_file(cluster.get_path(writer, "asset"), b"data")
        time.sleep(3)
        entry_index = len(list_log_entries(cluster))
        for index in range(3):
            write_file(cluster.get_path(writer, f"temporary{index}"), b"x")
        os.killpg(os.getpgid(statuses[writer]["pid"]), signal.SIGKILL)
        time.sleep(0.2)
        if not IS_CONTROL:
            flip_bit(cluster, list_log_entries(cluster)[entry_index] + 100)
        time.sleep(10)
        url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
        repair = run_rollfs("fsck", url, "--repair", check=False)
        result = subprocess.run(
            ["cat", cluster.get_path(1 - writer, "asset")], capture_output=True, timeout=100
        )
    print(
        "read of an old file: expected b'data', "
        f"actual {result.stdout or result.stderr[-20:]}; online repair: {repair.stderr.strip()!r}"
    )
    return int(result.stdout != b"data")


if __name__ == "__main__":
    exit_with_verdict(run_test)
