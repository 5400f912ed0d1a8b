"""The online repair restores the lost hard link of a file whose other link is renamed once.

Each file has a link in `show`, one of whose buckets is damaged, and another in `queue`. During the
repair, node 1 moves each link of `queue` once, to an intact bucket of `show`. Afterward every file
must have two names. --control moves the links to `done` instead.
"""

import errno
import itertools
import os
import struct
import sys
import time
from collections import Counter

from disk_image import Layout, access_image, flip_bit
from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file

FILE_COUNT, OTHER_FILE_COUNT, RENAME_INTERVAL = 400, 4000, 0.015
INDEX_NUMBER_OFFSET, FIRST_BUCKET_OFFSET, BUCKET_TYPE = 112, 124, 10


def damage_first_bucket(cluster: Cluster, directory_number: int) -> None:
    layout = Layout(cluster)
    offset = layout.get_record_offset(directory_number)
    for field_offset in (INDEX_NUMBER_OFFSET, FIRST_BUCKET_OFFSET):
        (number,) = struct.unpack("<I", access_image(cluster, offset + field_offset, 4))
        offset = layout.get_record_offset(number)
    assert access_image(cluster, offset + 4, 1)[0] == BUCKET_TYPE
    flip_bit(cluster, offset + 40)


def move_link(source: str, target_prefix: str) -> None:
    for suffix in itertools.count():
        try:
            return os.rename(source, f"{target_prefix}-{suffix}")
        except OSError as error:
            assert error.errno == errno.EIO, error  # That name belongs to the damaged bucket.


def count_names(root: str) -> Counter[int]:
    paths = (f"{parent}/{name}" for parent, _, names in os.walk(root) for name in names)
    return Counter(os.stat(path).st_ino for path in paths)


def main() -> int:
    with Cluster(2, "512M") as cluster:
        root, job_root = cluster.get_path(0), cluster.get_path(1)
        for name in ("show", "queue", "done", "other"):
            os.mkdir(f"{root}/{name}")
        for index in range(FILE_COUNT):
            write_file(f"{root}/show/{index}", b"data")
            os.link(f"{root}/show/{index}", f"{root}/queue/{index}")
        numbers = list(count_names(f"{root}/show"))
        for index in range(OTHER_FILE_COUNT):  # Each scan of the records takes longer.
            os.mknod(f"{root}/other/{index}")
        directory_number = os.stat(f"{root}/show").st_ino
        for node in range(2):
            cluster.control_node(node, "stop")
        damage_first_bucket(cluster, directory_number)
        for node in range(2):
            cluster.control_node(node, "start")
        cluster.inject_fault("slow-disk", "--latency", "10ms", "--node", 0)
        run_rollfs("scrub", "start", root, "--repair")
        target = "done" if "--control" in sys.argv else "show"
        for index in range(FILE_COUNT):
            move_link(f"{job_root}/queue/{index}", f"{job_root}/{target}/moved-{index}")
            time.sleep(RENAME_INTERVAL)
        cluster.inject_fault("heal")
        while "running" in (status := run_rollfs("scrub", "status", root).stdout):
            time.sleep(0.2)
        print(status, end="")
        name_counts = count_names(root)
        count = sum(name_counts[number] < 2 for number in numbers)
    print(f"files with a lost name that the repair has not restored: expected=0 actual={count}")
    return int(count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
