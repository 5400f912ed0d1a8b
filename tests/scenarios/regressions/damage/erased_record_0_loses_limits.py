"""`fsck --repair` restores the quota limits after a node has replaced an erased record 0.

The volume has no snapshot, so the node takes the erased record for that of a new volume. --control
omits the damage.
"""

import errno
import os
import sys
from pathlib import Path

from disk_image import SECTOR_SIZE, Layout, access_image, get_disk_url
from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file
from uncommitted_changes import get_error


def main() -> int:
    with Cluster(1, "256M") as cluster:
        root = cluster.get_path(0)
        os.mkdir(f"{root}/show")
        run_rollfs("quota", "set", root, "--path", f"{root}/show", "--capacity", "2M")
        cluster.control_node(0, "stop")
        if "--control" not in sys.argv:
            access_image(cluster, Layout(cluster).get_record_offset(0), data=bytes(SECTOR_SIZE))
        cluster.control_node(0, "start")
        write_file(f"{root}/ledger", b"data")
        cluster.control_node(0, "stop")
        run_rollfs("fsck", get_disk_url(cluster), "--repair")
        cluster.control_node(0, "start")
        actual = get_error(Path(f"{root}/show/frame").write_bytes, bytes(8 * MIB))
    print(f"errno of a write beyond the limit: expected={errno.EDQUOT} {actual=}")
    return int(actual != errno.EDQUOT)


if __name__ == "__main__":
    exit_with_verdict(main)
