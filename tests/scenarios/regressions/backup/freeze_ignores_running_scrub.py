"""A scrub that changes the volume pauses during a freeze, or `freeze` or `thaw` fails.

`scrub start --add-checksums` runs on a converted volume. Between a successful `freeze` and its
successful `thaw`, no inode may change on the disk. --control starts no scrub.
"""

import os
import sys
import time

from disk_image import CHECKPOINT_TIMEOUT, SECTOR_SIZE, Layout, access_image
from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file
from releases import FORMAT_1_ARGUMENTS, convert_offline

FILE_COUNT = 60


def main() -> int:
    with Cluster(1, "512M", FORMAT_1_ARGUMENTS) as cluster:
        root, layout = cluster.get_path(0), Layout(cluster)
        offsets = []
        for index in range(FILE_COUNT):
            write_file(f"{root}/{index}", b"x" * MIB)
            offsets.append(layout.get_record_offset(os.stat(f"{root}/{index}").st_ino))
        convert_offline(cluster)
        if "--control" not in sys.argv:
            run_rollfs("scrub", "start", root, "--add-checksums", "--rate", "4M")
        run_rollfs("freeze", root, "--timeout", "60s")
        time.sleep(CHECKPOINT_TIMEOUT)
        before = [access_image(cluster, offset, SECTOR_SIZE) for offset in offsets]
        time.sleep(CHECKPOINT_TIMEOUT)
        after = [access_image(cluster, offset, SECTOR_SIZE) for offset in offsets]
        thaw_status = run_rollfs("thaw", root, check=False).returncode
    changed_count = sum(old != new for old, new in zip(before, after, strict=True))
    print(f"inodes that changed in the freeze: expected 0, actual {changed_count}; {thaw_status=}")
    return int(changed_count > 0 and thaw_status == 0)


if __name__ == "__main__":
    exit_with_verdict(main)
