"""Waits for the events of a node without a call on its mount, for scenarios."""

import time

from fault_cluster import Cluster, get_time, read_file


def wait_for_log_line(cluster: Cluster, node: int, text: bytes) -> None:
    deadline = get_time() + 90
    while text not in read_file(f"{cluster.directory}/logs/node-{node}.log"):
        if get_time() > deadline:
            raise RuntimeError(f"the log of node={node} lacks text={text!r}")
        time.sleep(0.01)
