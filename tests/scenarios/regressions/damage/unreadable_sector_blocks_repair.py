"""`fsck --repair` finishes, and leaves the volume mountable, if one free record is unreadable.

Each read of the record of a removed file fails with a medium error, until it is written. --control
leaves it readable.
"""

import os
import sys

from disk_image import Layout, get_disk_url
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file


def main() -> int:
    with Cluster(1, "256M") as cluster:
        for name in ("first", "removed", "last"):
            write_file(cluster.get_path(0, name), name.encode())
        number = os.stat(cluster.get_path(0, "removed")).st_ino
        os.unlink(cluster.get_path(0, "removed"))
        cluster.control_node(0, "stop")
        if "--control" not in sys.argv:
            offset = Layout(cluster).get_record_offset(number)
            cluster.inject_fault("unreadable-sector", "--offset", offset)
        repair = run_rollfs("fsck", get_disk_url(cluster), "--repair", check=False)
        print(f"the repair exited with {repair.returncode}:", repair.stderr.splitlines()[-1:])
        if repair.returncode != 0 or cluster.control_node(0, "start", check=False).returncode != 0:
            return 1
        return int(read_file(cluster.get_path(0, "last")) != b"last")


if __name__ == "__main__":
    exit_with_verdict(main)
