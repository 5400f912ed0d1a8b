"""After the offline repair of a damaged extent node, a read returns the file's data or fails."""

import os
import re

from disk_image import BLOCK_SIZE, SECTOR_SIZE, Layout, access_image, get_disk_url
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs

EXTENT_COUNT = 60
# Level 1 and one extent, with key 0, length 1, a byte of flags and the block of the leaf.
ROOT_PATTERN = re.compile(rb"\x01\0\x01\0\0{8}\x01\0\0.(.{8})", re.DOTALL)


def main() -> int:
    with Cluster(1, "128M") as cluster:
        path = cluster.get_path(0, "sparse")
        with open(path, "wb") as file:
            for index in range(EXTENT_COUNT):
                os.pwrite(file.fileno(), b"x" * BLOCK_SIZE, 2 * index * BLOCK_SIZE)
            os.fsync(file.fileno())
        number = os.stat(path).st_ino
        cluster.control_node(0, "stop")
        inode = access_image(cluster, Layout(cluster).get_record_offset(number), SECTOR_SIZE)
        (leaf,) = ROOT_PATTERN.findall(inode)
        access_image(cluster, int.from_bytes(leaf, "little") * BLOCK_SIZE, data=bytes(BLOCK_SIZE))
        run_rollfs("fsck", get_disk_url(cluster), "--repair", check=False)
        cluster.control_node(0, "start")
        try:
            actual = read_file(path).count(b"x")
        except OSError:
            return 0
    expected = EXTENT_COUNT * BLOCK_SIZE
    print(f"written bytes that a successful read returns: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
