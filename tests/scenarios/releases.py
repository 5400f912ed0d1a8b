"""The previous release, and volumes that an earlier release has created with disk format 1."""

import os

from disk_image import get_disk_url
from fault_cluster import BINARY, Cluster, run_rollfs

PREVIOUS_BINARY = os.environ["ROLLFS_1_3_1_BINARY"]
# The arguments of a Cluster whose nodes serve disk format 1, which this release does not.
FORMAT_1_ARGUMENTS = ("--binary", PREVIOUS_BINARY, "--format", 1)


def finish_upgrade(cluster: Cluster) -> None:
    run_rollfs("upgrade", "finalize", cluster.get_path(0))
    cluster.start_arguments = ("--binary", BINARY)


def convert_offline(cluster: Cluster) -> None:
    """Unmounts every node, converts a volume of format 1, and mounts the binary under test."""
    for node in range(cluster.node_count):
        cluster.control_node(node, "stop", check=False)
    run_rollfs("upgrade", "convert", get_disk_url(cluster))
    for node in range(cluster.node_count):
        cluster.control_node(node, "start", "--binary", BINARY)
    finish_upgrade(cluster)


def convert_live(cluster: Cluster) -> None:
    """Lets the previous release convert the volume, and upgrades every node live."""
    run_rollfs("upgrade", "finalize", cluster.get_path(0), "--format", 2)
    for node in range(cluster.node_count):
        run_rollfs("upgrade", "node", cluster.get_path(node), "--binary", BINARY)
    finish_upgrade(cluster)
