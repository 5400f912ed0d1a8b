"""If the disk loses the write that copies inodes to spare space, no file returns older data.

A path failover of node 1 moves a range of inodes to spare space, and the quarantine ends. Node 0
appends to the files and fsyncs them. After a second failover, the disk loses the write of the new
copy, and that quarantine ends too. --control omits the lost write.
"""

import contextlib
import os
import sys
import time

from disk_image import Layout, access_image
from fault_cluster import (
    MIB,
    ControlledCluster,
    exit_with_verdict,
    read_file,
    run_rollfs,
    write_file,
)

NAMES = [f"file-{index}" for index in range(40)]


def move_inodes(cluster: ControlledCluster) -> bool:
    """Makes the disk path fail over during a checkpoint of every second inode."""
    for _ in range(2):
        time.sleep(2)
        for name in NAMES[::2]:
            os.utime(cluster.get_path(1, name))
    cluster.inject_fault("hold-write", "--node", 1)
    time.sleep(3)
    return cluster.get_status(0)["redirection_count"] > 0


def main() -> int:
    with ControlledCluster(2) as cluster:
        spare_size = int.from_bytes(access_image(cluster, 216, 8), "little")
        spare_end = Layout(cluster).group_offsets[0]
        for name in NAMES:
            write_file(cluster.get_path(0, name), b"first")
        if not move_inodes(cluster):
            return 2
        run_rollfs("node", "end-quarantine", cluster.get_path(0))
        for name in NAMES:
            write_file(cluster.get_path(0, name), b" second", "ab")
        offsets = range(spare_end - spare_size, spare_end, MIB)
        old_content = {offset: access_image(cluster, offset, MIB) for offset in offsets}
        if not move_inodes(cluster):
            return 2
        if "--control" not in sys.argv:
            for offset, content in old_content.items():
                access_image(cluster, offset, data=content)
        run_rollfs("node", "end-quarantine", cluster.get_path(0), check=False)
        for node in range(2):
            cluster.control_node(node, "stop")
        cluster.control_node(0, "start")
        stale_count = 0
        for name in NAMES:
            with contextlib.suppress(OSError):
                stale_count += read_file(cluster.get_path(0, name)) != b"first second"
    print(f"fsynced files with older data and no error: expected=0 actual={stale_count}")
    return int(stale_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
