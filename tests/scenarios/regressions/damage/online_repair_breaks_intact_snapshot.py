"""The online repair of a live directory leaves its intact state in a snapshot readable.

A directory changes after a snapshot, so each has its own bucket block. One bit of the live block is
flipped. The snapshot is intact then, and must still be after `scrub --repair`. --control omits the
repair.
"""

import os
import sys

from disk_image import BLOCK_SIZE, SECTOR_SIZE, Layout, access_image, flip_bit
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file

FILE_COUNT, BUCKET_BLOCK_TYPE, SEARCHED_BLOCK_COUNT = 60, 13, 2000
LATER_NAME = "created-after-the-snapshot"


def damage_live_bucket_block(cluster: Cluster) -> None:
    layout = Layout(cluster)
    for group_offset in layout.group_offsets:
        start = group_offset + layout.header_and_bitmaps_size + layout.record_count * SECTOR_SIZE
        for offset in range(start, start + SEARCHED_BLOCK_COUNT * BLOCK_SIZE, BLOCK_SIZE):
            block = access_image(cluster, offset, BLOCK_SIZE)
            if block[4] == BUCKET_BLOCK_TYPE and LATER_NAME.encode() in block:
                flip_bit(cluster, offset + 200)
                return
    raise RuntimeError(f"no bucket block has the name {LATER_NAME}")


def count_snapshot_files(cluster: Cluster) -> int | str:
    """Starts with empty caches."""
    cluster.control_node(0, "stop")
    cluster.control_node(0, "start")
    try:
        return len(os.listdir(cluster.get_path(0, ".snapshots/monday/shot")))
    except OSError as error:
        return error.strerror


def main() -> int:
    with Cluster(1, "128M") as cluster:
        root = cluster.get_path(0)
        os.mkdir(f"{root}/shot")
        for index in range(FILE_COUNT):
            write_file(f"{root}/shot/frame-{index}", b"pixels")
        run_rollfs("snapshot", "create", root, "monday")
        write_file(f"{root}/shot/{LATER_NAME}", b"pixels")
        cluster.control_node(0, "stop")
        damage_live_bucket_block(cluster)
        cluster.control_node(0, "start")
        assert count_snapshot_files(cluster) == FILE_COUNT, "the damage has hit the snapshot"
        if "--control" not in sys.argv:
            print(run_rollfs("scrub", "start", root, "--repair", "--wait").stdout, end="")
        actual = count_snapshot_files(cluster)
    print(f"names in the snapshot: expected={FILE_COUNT} {actual=}")
    return int(actual != FILE_COUNT)


if __name__ == "__main__":
    exit_with_verdict(main)
