"""`fsck --repair` cleans a volume on which an online repair has dropped a bucket of a snapshot.

The block of a bucket that `monday` shares is damaged, and `scrub --repair` drops that bucket. The
schedule then creates `tuesday`, and the operator runs the offline repair that the manual asks for.
--control omits `tuesday`.
"""

import os
import struct
import sys

from disk_image import BLOCK_SIZE, Layout, access_image, flip_bit, get_disk_url
from fault_cluster import Cluster, exit_with_verdict, run_rollfs

FILE_COUNT = 60
INDEX_NUMBER_OFFSET, FIRST_BUCKET_OFFSET, BLOCK_NUMBER_OFFSET, BUCKET_BLOCK_TYPE = 112, 124, 40, 13


def read_number(cluster: Cluster, offset: int) -> int:
    return struct.unpack("<I", access_image(cluster, offset, 4))[0]


def damage_bucket_block(cluster: Cluster, directory_number: int) -> None:
    layout = Layout(cluster)
    offset = layout.get_record_offset(directory_number)
    for field_offset in (INDEX_NUMBER_OFFSET, FIRST_BUCKET_OFFSET):
        offset = layout.get_record_offset(read_number(cluster, offset + field_offset))
    offset = read_number(cluster, offset + BLOCK_NUMBER_OFFSET) * BLOCK_SIZE
    assert access_image(cluster, offset + 4, 1)[0] == BUCKET_BLOCK_TYPE
    flip_bit(cluster, offset + 40)


def main() -> int:
    with Cluster(1, "512M") as cluster:
        root = cluster.get_path(0)
        os.mkdir(f"{root}/show")
        for index in range(FILE_COUNT):
            os.mknod(f"{root}/show/frame-{index}")
        number = os.stat(f"{root}/show").st_ino
        run_rollfs("snapshot", "create", root, "monday")
        cluster.control_node(0, "stop")
        damage_bucket_block(cluster, number)
        cluster.control_node(0, "start")
        run_rollfs("scrub", "start", root, "--repair", "--wait")
        if "--control" not in sys.argv:
            run_rollfs("snapshot", "create", root, "tuesday")
        cluster.control_node(0, "stop")
        result = run_rollfs("fsck", get_disk_url(cluster), "--repair", check=False)
        print(f"fsck --repair exited with {result.returncode}:\n{result.stdout[-900:]}")
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
