"""With a damaged log header, the files of a crashed node stay readable."""

import subprocess
import time

from disk_image import CHECKPOINT_TIMEOUT, LOG_OFFSET, access_image
from fault_cluster import Cluster, exit_with_verdict, write_file


def run_scenario() -> int:
    with Cluster(2) as cluster:
        statuses = cluster.wait_until_healthy()
        writer = next(node for node, status in enumerate(statuses) if status["node_id"] == 0)
        write_file(cluster.get_path(writer, "asset"), b"data")
        time.sleep(CHECKPOINT_TIMEOUT)
        cluster.control_node(writer, "kill")
        access_image(cluster, LOG_OFFSET + 100, data=b"damaged!")
        result = subprocess.run(
            ["cat", cluster.get_path(1 - writer, "asset")], capture_output=True, timeout=150
        )
        cluster.control_node(1 - writer, "kill")
    print(f"expected b'data', actual {result.stdout or result.stderr}")
    return int(result.stdout != b"data")


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
