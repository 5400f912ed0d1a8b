"""One damaged bit in the last log entry of a crashed node undoes no fsynced write.

The read on the surviving node must return the data or fail (FSCK-1, FSCK-3). --control leaves the
log intact.
"""

import os
import signal
import subprocess
import sys
import time

from disk_image import flip_bit, list_log_entries
from fault_cluster import Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv


def run_test() -> int:
    with Cluster(2) as cluster:
        statuses = cluster.wait_until_healthy()
        writer = next(node for node, status in enumerate(statuses) if status["node_id"] == 0)
        write_file(cluster.get_path(writer, "ledger"), b"old" * 2000)
        time.sleep(3)
        write_file(cluster.get_path(writer, "ledger"), b"new" * 2000, "r+b")
        os.killpg(os.getpgid(statuses[writer]["pid"]), signal.SIGKILL)
        time.sleep(0.2)
        if not IS_CONTROL:
            flip_bit(cluster, list_log_entries(cluster)[-1] + 100)
        result = subprocess.run(
            ["cat", cluster.get_path(1 - writer, "ledger")], capture_output=True, timeout=150
        )
    print(
        f"expected b'newnew' or an error, actual {result.stdout[:6] or result.stderr}; "
        f"fsck exit status {cluster.fsck_result.returncode}"
    )
    return int(result.returncode == 0 and result.stdout != b"new" * 2000)


if __name__ == "__main__":
    exit_with_verdict(run_test)
