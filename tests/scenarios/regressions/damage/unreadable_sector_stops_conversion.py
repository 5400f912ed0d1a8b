"""The conversion to disk format 2 skips an unreadable inode, and finishes.

Each read of the inode of one file fails with a medium error, until it is written. --control leaves
it readable.
"""

import os
import subprocess
import sys

from disk_image import Layout, get_disk_url
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file
from releases import FORMAT_1_ARGUMENTS

CONVERSION_TIMEOUT = 30


def main() -> int:
    with Cluster(1, "256M", FORMAT_1_ARGUMENTS) as cluster:
        for name in ("first", "damaged", "last"):
            write_file(cluster.get_path(0, name), name.encode())
        offset = Layout(cluster).get_record_offset(os.stat(cluster.get_path(0, "damaged")).st_ino)
        cluster.control_node(0, "stop")
        if "--control" not in sys.argv:
            cluster.inject_fault("unreadable-sector", "--offset", offset)
        arguments = ("upgrade", "convert", get_disk_url(cluster))
        try:
            run_rollfs(*arguments, timeout=CONVERSION_TIMEOUT)
        except subprocess.TimeoutExpired:
            print(f"no end of the conversion after {CONVERSION_TIMEOUT} s")
            return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
