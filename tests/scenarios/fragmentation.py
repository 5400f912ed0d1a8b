"""The set-up of scenarios that need fragmented free space."""

import os

from fault_cluster import BINARY, KIB, Cluster


def restart_nodes(cluster: Cluster, node_count: int, *arguments: str) -> None:
    """Stops all nodes, and starts the first `node_count` with `arguments`."""
    for node in range(cluster.node_count):
        cluster.control_node(node, "stop", check=False)
    for node in range(node_count):
        cluster.control_node(node, "start", *arguments)


def write_interleaved_files(cluster: Cluster, append_count: int) -> None:
    """Gives the files "removed" and "kept" alternating blocks, on a volume at protocol 1.2."""
    # The deferred commits of release 1.2.0 only shorten the set-up.
    restart_nodes(cluster, 1, "--binary", os.environ["ROLLFS_1_2_0_BINARY"], "-o", "writeback")
    with (
        open(cluster.get_path(0, "removed"), "wb", buffering=0) as removed,
        open(cluster.get_path(0, "kept"), "wb", buffering=0) as kept,
    ):
        for _ in range(append_count):
            removed.write(b"r" * 4 * KIB)
            kept.write(b"k" * 4 * KIB)
        os.fsync(kept.fileno())
    restart_nodes(cluster, cluster.node_count, "--binary", BINARY)
