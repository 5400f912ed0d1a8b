"""An unreadable group header or inode has only the documented effects of a damaged one.

Each read of one sector fails with a medium error, until it is written. With the header of group 0,
which has a copy, `trim` and `grow` must succeed. With the inode of a file, its `unlink` and `usage`
must. --control flips a bit of those sectors instead.
"""

import os
import sys

from disk_image import Layout, flip_bit
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file
from uncommitted_changes import get_error


def remount_with_damage(cluster: Cluster, offset: int) -> None:
    cluster.control_node(0, "stop")
    if "--control" in sys.argv:
        flip_bit(cluster, offset + 40)
    else:
        cluster.inject_fault("unreadable-sector", "--offset", offset)
    cluster.control_node(0, "start")


def main() -> int:
    with Cluster(1, "256M") as cluster:
        mountpoint, path = cluster.get_path(0), cluster.get_path(0, "damaged")
        write_file(path, b"data")
        layout = Layout(cluster)
        inode_offset = layout.get_record_offset(os.stat(path).st_ino)
        cluster.inject_fault("grow-disk", "--size", "512M")
        remount_with_damage(cluster, layout.group_offsets[0])
        actual = {
            command: run_rollfs(command, mountpoint, check=False).returncode
            for command in ("grow", "trim")
        }
        remount_with_damage(cluster, inode_offset)
        actual["usage"] = run_rollfs("usage", mountpoint, check=False).returncode
        actual["unlink"] = get_error(os.unlink, path)
    print(f"exit statuses and errno: expected=0 {actual=}")
    return int(any(actual.values()))


if __name__ == "__main__":
    exit_with_verdict(main)
