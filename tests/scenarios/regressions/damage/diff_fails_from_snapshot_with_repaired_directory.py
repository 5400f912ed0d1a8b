"""`snapshot diff` works from a snapshot with a directory whose inode a repair has recreated.

One bit of the inode of a directory is flipped after the first snapshot. After the repair, the diff
to a second snapshot must list the file that another directory has got. --control omits the damage.
"""

import os
import sys

from disk_image import Layout, flip_bit
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file


def main() -> int:
    with Cluster(1, "256M") as cluster:
        root = cluster.get_path(0)
        for name in ("job", "other"):
            os.mkdir(f"{root}/{name}")
        write_file(f"{root}/job/frame", b"frame")
        number = os.stat(f"{root}/job").st_ino
        run_rollfs("snapshot", "create", root, "monday")
        cluster.control_node(0, "stop")
        if "--control" not in sys.argv:
            flip_bit(cluster, Layout(cluster).get_record_offset(number) + 100)
        cluster.control_node(0, "start")
        run_rollfs("scrub", "start", root, "--repair", "--wait")
        write_file(f"{root}/other/new", b"new")
        run_rollfs("snapshot", "create", root, "tuesday")
        diff = run_rollfs("snapshot", "diff", root, "monday", "tuesday", check=False)
    print(f"exit status: expected=0 actual={diff.returncode} {diff.stdout=} {diff.stderr=}")
    return int(diff.returncode != 0 or "other/new" not in diff.stdout)


if __name__ == "__main__":
    exit_with_verdict(main)
