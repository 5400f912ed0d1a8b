"""The destruction of a snapshot frees its space, also if the index of the dead lists is damaged.

--control omits the damage.
"""

import os
import struct
import sys

from disk_image import BLOCK_SIZE, Layout, access_image, flip_bit
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file
from known_issues.stalls.freeze_delays_reclaim import FILE_SIZE, get_free_size

INDEX_POINTER_OFFSET = 32 + 7 * 12  # In record 0.


def main() -> int:
    with Cluster(1, "128M") as cluster:
        root, path = cluster.get_path(0), cluster.get_path(0, "frame")
        write_file(path, b"x" * FILE_SIZE)
        run_rollfs("snapshot", "create", root, "monday")
        os.truncate(path, 0)
        run_rollfs("snapshot", "list", root)  # Moves the entries to the dead list.
        cluster.control_node(0, "stop")
        offset = Layout(cluster).get_record_offset(0) + INDEX_POINTER_OFFSET
        (block,) = struct.unpack("<Q", access_image(cluster, offset, 8))
        assert block, "the volume has no dead list"
        if "--control" not in sys.argv:
            flip_bit(cluster, block * BLOCK_SIZE + 50)
        cluster.control_node(0, "start")
        free_size = get_free_size(root)
        run_rollfs("snapshot", "destroy", root, "monday", "--wait")
        freed_size = get_free_size(root) - free_size
    print(f"freed bytes: expected={FILE_SIZE} actual={freed_size}")
    return int(freed_size < FILE_SIZE // 2)


if __name__ == "__main__":
    exit_with_verdict(main)
