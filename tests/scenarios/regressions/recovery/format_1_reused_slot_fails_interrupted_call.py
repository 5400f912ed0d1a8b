"""On disk format 1, a rename that an eviction interrupts takes effect once and succeeds.

Another node mounts before the evicted one rejoins. The cluster has protocol 1.2, which has no
quarantine to keep that node out of the slot. --control uses format 2.
"""

import os
import sys

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, write_file
from uncommitted_changes import evict_node, get_error, start_call


def check_interrupted_rename(cluster: ControlledCluster) -> int:
    for node in (1, 2):
        cluster.control_node(node, "stop")
    cluster.control_node(1, "start", "--binary", BINARY)
    source, target = cluster.get_path(1, "frame"), cluster.get_path(1, "published")
    write_file(target, b"pixels")
    os.rename(target, source)  # The next one needs no disk read.
    cluster.control_node(1, "disconnect-disk")
    call = start_call(get_error, os.rename, source, target)
    evict_node(cluster, 1)
    os.listdir(cluster.get_path(0))  # Waits for the replay.
    cluster.control_node(2, "start")
    cluster.control_node(1, "reconnect-disk")
    actual = (call.result(100), os.listdir(cluster.get_path(0)))
    print(f"error of rename, and the names: expected (0, ['published']), {actual=}")
    return int(actual != (0, ["published"]))


def main() -> int:
    options = "hard" if "--control" in sys.argv else "hard,max_protocol=1.2"
    with ControlledCluster(3, "256M", ["-o", options]) as cluster:
        return check_interrupted_rename(cluster)


if __name__ == "__main__":
    exit_with_verdict(main)
