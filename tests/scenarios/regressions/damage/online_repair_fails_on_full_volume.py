"""An online repair names the files of a damaged bucket on a volume without free blocks.

The manual requires only free inodes. One file has lost a hard link, so it belongs in `lost+found`.
--control leaves the blocks free.
"""

import contextlib
import os
import struct
import sys

from disk_image import BLOCK_SIZE, Layout, access_image, flip_bit
from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs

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


def fill_volume(path: str) -> None:
    for size in (MIB, BLOCK_SIZE):
        with contextlib.suppress(OSError), open(path, "ab", buffering=0) as file:
            while True:
                file.write(bytes(size))


def main() -> int:
    with Cluster(1, "128M") as cluster:
        root = cluster.get_path(0)
        os.mkdir(f"{root}/show")
        for index in range(FILE_COUNT):
            os.mknod(f"{root}/show/frame-{index}")
        os.link(f"{root}/show/frame-0", f"{root}/link")
        os.unlink(f"{root}/link")
        number = os.stat(f"{root}/show").st_ino
        if "--control" not in sys.argv:
            fill_volume(f"{root}/filler")
        cluster.control_node(0, "stop")
        damage_bucket_block(cluster, number)
        cluster.control_node(0, "start")
        print("free inodes:", os.statvfs(root).f_ffree)
        result = run_rollfs("scrub", "start", root, "--repair", "--wait", check=False)
        print(result.stdout + result.stderr, end="")
        count = sum(name.startswith("#") for _, _, names in os.walk(root) for name in names)
    print(f"files with a name: expected={FILE_COUNT} actual={count}")
    return int(count != FILE_COUNT or result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
