"""The online repair names the files of a bucket that was already damaged in disk format 1.

One bucket is damaged, the volume is converted, and `scrub start --repair --wait` runs. Every file
must then have a name, or the scrub must fail. --control damages the bucket after the conversion.
"""

import os
import struct
import sys
import time
from pathlib import Path

from disk_image import Layout, access_image, flip_bit
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file
from releases import FORMAT_1_ARGUMENTS, convert_offline

FILE_COUNT = 40
ENVELOPE_SIZE = 32
INDEX_NUMBER_OFFSET = ENVELOPE_SIZE + 80  # In an inode.
FIRST_BUCKET_NUMBER_OFFSET = ENVELOPE_SIZE + 76 + 4 + 12  # In an index whose root is a leaf.


def damage_first_bucket(cluster: Cluster) -> None:
    number = os.stat(cluster.get_path(0, "shots")).st_ino
    cluster.control_node(0, "stop")
    layout = Layout(cluster)
    for offset in (INDEX_NUMBER_OFFSET, FIRST_BUCKET_NUMBER_OFFSET):
        field = access_image(cluster, layout.get_record_offset(number) + offset, 8)
        (number,) = struct.unpack("<Q", field)
    flip_bit(cluster, layout.get_record_offset(number) + ENVELOPE_SIZE)
    cluster.control_node(0, "start")


def convert_volume(cluster: Cluster) -> None:
    convert_offline(cluster)
    time.sleep(2)  # The node learns of the end of the conversion within 1 s.


def main() -> int:
    with Cluster(1, "256M", [*FORMAT_1_ARGUMENTS, "--disk-latency", "0s"]) as cluster:
        directory = Path(cluster.get_path(0, "shots"))
        directory.mkdir()
        for index in range(FILE_COUNT):
            write_file(f"{directory}/{index}", str(index).encode())
        steps = [damage_first_bucket, convert_volume]
        for step in reversed(steps) if "--control" in sys.argv else steps:
            step(cluster)
        result = run_rollfs("scrub", "start", directory, "--repair", "--wait", check=False)
        print(f"the scrub exited with {result.returncode}: {result.stdout}{result.stderr}", end="")
        if result.returncode != 0:
            return int("--control" in sys.argv)
        paths = Path(cluster.get_path(0)).rglob("*")
        contents = {path.read_bytes() for path in paths if path.is_file()}
    print(f"files with a name: expected={FILE_COUNT} actual={len(contents)}")
    return int(len(contents) != FILE_COUNT)


if __name__ == "__main__":
    exit_with_verdict(main)
