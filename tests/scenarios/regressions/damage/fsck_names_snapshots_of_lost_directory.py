"""`fsck --repair` names the snapshots in which a recreated directory is unreadable.

The inode of /shots is damaged. A bucket of /assets is too, so the repair creates /lost+found, which
no snapshot has had. --control damages only the bucket.
"""

import os
import sys

from disk_image import Layout, flip_bit, get_disk_url
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file
from regressions.damage.second_repair_adopts_leaked_bucket import DAMAGE_OFFSET, list_buckets


def main() -> int:
    is_control = "--control" in sys.argv
    with Cluster(1, "128M") as cluster:
        root = cluster.get_path(0)
        for name in ("shots", "assets"):
            os.mkdir(f"{root}/{name}")
            write_file(f"{root}/{name}/frame", b"pixels")
        for name in ("monday", "tuesday"):
            run_rollfs("snapshot", "create", root, name)
        shots, assets = os.stat(f"{root}/shots").st_ino, os.stat(f"{root}/assets").st_ino
        cluster.control_node(0, "stop")
        offsets = list_buckets(cluster, assets)
        offsets |= set() if is_control else {Layout(cluster).get_record_offset(shots)}
        for offset in offsets:
            flip_bit(cluster, offset + DAMAGE_OFFSET)
        report = run_rollfs("fsck", get_disk_url(cluster), "--repair").stdout
        cluster.control_node(0, "start")
        assert os.listdir(f"{root}/lost+found"), "the repair has not filled /lost+found"
    print(report, end="")
    actual = [
        "/shots" in line and "'monday', 'tuesday'" in line
        for line in report.splitlines()
        if "unreadable in" in line
    ]
    expected = [] if is_control else [True]
    print(f"whether each message names /shots and both snapshots: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
