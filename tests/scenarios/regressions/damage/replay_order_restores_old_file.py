"""A replay does not put the first version of a new file over its zeroed inode.

One node creates the file, a second one overwrites it, and both crash before a checkpoint. The logs
have every version. --control leaves the inode's sector intact.
"""

import os
import subprocess
import sys

from disk_image import SECTOR_SIZE, Layout, access_image, crash_all_nodes_at_exit
from fault_cluster import Cluster, exit_with_verdict, write_file


def has_stale_content(creator_slot: int) -> bool:
    with Cluster(2) as cluster:
        slots = [status["node_id"] for status in cluster.wait_until_healthy()]
        creator = slots.index(creator_slot)
        path = cluster.get_path(creator, "file")
        with crash_all_nodes_at_exit(cluster):
            write_file(path, b"old")
            inode_number = os.stat(path).st_ino
            write_file(cluster.get_path(1 - creator, "file"), b"new", "r+b")
        if "--control" not in sys.argv:
            offset = Layout(cluster).get_record_offset(inode_number)
            access_image(cluster, offset, data=bytes(SECTOR_SIZE))
        cluster.control_node(creator, "start")
        result = subprocess.run(["cat", path], capture_output=True, timeout=100)
    print(
        f"creator_slot={creator_slot}: expected b'new' or an error, actual "
        f"{result.stdout or result.stderr}; fsck status {cluster.fsck_result.returncode}"
    )
    return result.returncode == 0 and result.stdout != b"new"


def main() -> int:
    return int(any([has_stale_content(creator_slot) for creator_slot in (0, 1)]))


if __name__ == "__main__":
    exit_with_verdict(main)
