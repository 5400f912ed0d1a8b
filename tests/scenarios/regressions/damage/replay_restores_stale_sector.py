"""A replay does not put an old version of an inode over a sector that has been zeroed.

Two nodes write the file in turn. The second one unmounts, and the first one crashes with its
version still in its log, since the scenario undoes its checkpoint.
"""

import os
import subprocess
import time

from disk_image import CHECKPOINT_TIMEOUT, LOG_OFFSET, SECTOR_SIZE, Layout, access_image
from fault_cluster import Cluster, exit_with_verdict, write_file


def run_scenario() -> int:
    with Cluster(2) as cluster:
        statuses = cluster.wait_until_healthy()
        first = next(node for node, status in enumerate(statuses) if status["node_id"] == 0)
        path = cluster.get_path(first, "file")
        write_file(path, b"")
        offset = Layout(cluster).get_record_offset(os.stat(path).st_ino)
        time.sleep(CHECKPOINT_TIMEOUT)
        log_header = access_image(cluster, LOG_OFFSET, SECTOR_SIZE)
        write_file(path, b"old")
        write_file(cluster.get_path(1 - first, "file"), b"newer")
        cluster.control_node(1 - first, "stop")
        cluster.control_node(first, "kill")
        access_image(cluster, LOG_OFFSET, data=log_header)
        access_image(cluster, offset, data=bytes(SECTOR_SIZE))
        cluster.control_node(first, "start")
        result = subprocess.run(["cat", path], capture_output=True, timeout=100)
    print(f"expected b'newer' or an error, actual {result.stdout or result.stderr}")
    return int(result.returncode == 0 and result.stdout != b"newer")


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
