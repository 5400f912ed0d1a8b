"""A scrub without --repair does not begin a repair that loses names.

A bucket is damaged. `scrub --repair` is stopped while it still scans the volume, so the directory
is unchanged. A scrub without --repair follows. --control starts the first scrub without --repair
too.
"""

import contextlib
import os
import struct
import sys
import time

from disk_image import Layout, access_image, flip_bit
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file

BUCKET_TYPE = 10


def find_bucket(cluster: Cluster, directory: int) -> int:
    layout = Layout(cluster)
    for number in range(layout.record_count * len(layout.group_offsets)):
        offset = layout.get_record_offset(number)
        record_type, owner = struct.unpack("<4xH26xI", access_image(cluster, offset, 36))
        if (record_type, owner) == (BUCKET_TYPE, directory):
            return offset
    raise LookupError(f"directory={directory} has no bucket")


def list_new_names(path: str) -> list[str]:
    with contextlib.suppress(OSError):
        return os.listdir(path)
    return []


def main() -> int:
    with Cluster(1, "1G", ["--disk-latency", "0us"]) as cluster:
        mountpoint, shot = cluster.get_path(0), cluster.get_path(0, "shot")
        os.mkdir(shot)
        write_file(f"{shot}/frame", b"pixels")
        for index in range(20000):  # They prolong the scan.
            os.mknod(f"{mountpoint}/{index}")
        directory = os.stat(shot).st_ino
        cluster.control_node(0, "stop")
        flip_bit(cluster, find_bucket(cluster, directory) + 60)
        cluster.control_node(0, "start")
        cluster.inject_fault("slow-disk", "--latency", "50ms")
        run_rollfs("scrub", "start", mountpoint, *([] if "--control" in sys.argv else ["--repair"]))
        while b"is damaged" not in read_file(f"{cluster.directory}/logs/node-0.log"):
            time.sleep(0.02)
        time.sleep(0.5)
        run_rollfs("scrub", "stop", mountpoint)
        time.sleep(8)
        cluster.inject_fault("heal")
        if list_new_names(shot):
            return 2
        print(run_rollfs("scrub", "start", mountpoint, "--wait", check=False).stdout, end="")
        actual = list_new_names(shot)
    print(f"names that the scrub without --repair has made: expected=[] actual={actual}")
    return int(bool(actual))


if __name__ == "__main__":
    exit_with_verdict(main)
