"""After a completed rollback, lock masters must send no message type of protocol 1.4.

A node unmounts under protocol 1.4. The cluster is rolled back to 1.3, and that node mounts with
release 1.3.1, which logs each message that it cannot decode.
--control unmounts the node after the rollback instead.
"""

import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from releases import PREVIOUS_BINARY


def run_test() -> int:
    release_binary = PREVIOUS_BINARY
    with Cluster(3) as cluster:
        node = [status["node_id"] for status in cluster.wait_until_healthy()].index(0)
        steps = [
            lambda: cluster.control_node(node, "stop"),
            lambda: run_rollfs("upgrade", "rollback", cluster.get_path((node + 1) % 3)),
        ]
        for run_step in reversed(steps) if "--control" in sys.argv else steps:
            run_step()
        cluster.control_node(node, "start", "--binary", release_binary)
        for index in range(20):
            write_file(cluster.get_path(node, f"file-{index}"), b"x")
        log = read_file(f"{cluster.directory}/logs/node-{node}.log").decode()
    warnings = [line for line in log.splitlines() if "ignored a message" in line]
    print(*warnings, sep="\n")
    print(f"undecodable messages on the old node: expected 0, actual {len(warnings)}")
    return int(bool(warnings))


if __name__ == "__main__":
    exit_with_verdict(run_test)
