"""If the disk loses the writes of bitmaps and group headers, new files spare the old ones."""

import contextlib

from disk_image import Layout, access_image
from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file


def revert_bitmaps(cluster: Cluster) -> None:
    """Leaves the node stopped."""
    for index in range(2):  # Only their blocks are to collide.
        write_file(cluster.get_path(0, f"file-{index}"), b"")
    cluster.control_node(0, "stop")
    layout = Layout(cluster)
    stale_areas = {
        offset: access_image(cluster, offset, layout.header_and_bitmaps_size)
        for offset in layout.group_offsets
    }
    cluster.control_node(0, "start")
    write_file(cluster.get_path(0, "file-0"), b"o" * 20 * MIB)
    cluster.control_node(0, "stop")
    for offset, data in stale_areas.items():
        access_image(cluster, offset, data=data)


def check_new_file(cluster: Cluster) -> int:
    with contextlib.suppress(OSError):
        write_file(cluster.get_path(0, "file-1"), b"n" * 20 * MIB)
    wrong_count = read_file(cluster.get_path(0, "file-0")).count(b"n")
    print(f"expected 0 bytes of the new file in the old one, actual {wrong_count}")
    return int(wrong_count > 0)


def run_scenario() -> int:
    with Cluster(1, "64M") as cluster:
        revert_bitmaps(cluster)
        cluster.control_node(0, "start")
        return check_new_file(cluster)


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
