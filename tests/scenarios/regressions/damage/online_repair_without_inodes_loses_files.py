"""An online repair that runs out of inodes fails, and the directory stays listed until its end.

The only bucket of a directory with FILE_COUNT short names is damaged, and the volume has no free
inode. The operator removes one file after each failed `scrub --repair`, as the repair needs two
free inodes. --control removes 500 files first.
"""

import errno
import os
import struct
import sys
import time

from disk_image import Layout, access_image, flip_bit
from fault_cluster import Cluster, exit_with_verdict, run_rollfs

BUCKET_TYPE, FILE_COUNT = 10, 250


def create_file(path: str) -> None:
    os.close(os.open(path, os.O_WRONLY | os.O_CREAT))


def find_bucket(cluster: Cluster, directory: int) -> int:
    layout = Layout(cluster)
    for number in range(layout.record_count * len(layout.group_offsets)):
        offset = layout.get_record_offset(number)
        record_type, owner = struct.unpack("<4xH26xI", access_image(cluster, offset, 36))
        if (record_type, owner) == (BUCKET_TYPE, directory):
            return offset
    raise LookupError(f"directory={directory} has no bucket")


def main() -> int:
    with Cluster(1, "64M", ["--disk-latency", "0us"]) as cluster:
        mountpoint, shot, filler_count = cluster.get_path(0), cluster.get_path(0, "shot"), 0
        os.mkdir(shot)
        try:
            while True:
                create_file(f"{mountpoint}/{filler_count}")
                filler_count += 1
                if filler_count == 1000:  # The later inode numbers have four digits.
                    for index in range(FILE_COUNT):
                        create_file(f"{shot}/{index:02x}")
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
        for index in range(500, 1000 if "--control" in sys.argv else 500):
            os.unlink(f"{mountpoint}/{index}")
        directory = os.stat(shot).st_ino
        cluster.control_node(0, "stop")
        flip_bit(cluster, find_bucket(cluster, directory) + 60)
        cluster.control_node(0, "start")
        for removed_count in range(200):
            scrub = run_rollfs("scrub", "start", mountpoint, "--repair", "--wait", check=False)
            if scrub.returncode == 0:
                break
            os.unlink(f"{mountpoint}/{removed_count}")
            time.sleep(0.1)
        else:
            return 2
        print(f"the scrub exited with 0 after {removed_count} removals: {scrub.stdout}", end="")
        print("damaged files:", (cluster.get_status(0) or {}).get("damaged_files"))
        for index in range(200, 500):
            os.unlink(f"{mountpoint}/{index}")
        run_rollfs("scrub", "start", mountpoint, "--repair", "--wait")
        actual = len(os.listdir(shot))
    print(f"files after one more scrub with free inodes: expected={FILE_COUNT} actual={actual}")
    return int(actual != FILE_COUNT)


if __name__ == "__main__":
    exit_with_verdict(main)
