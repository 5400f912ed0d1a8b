"""A name that one online repair has given up does not return in a later one.

The bucket and the index of /shots are unreadable together. The file, which once had a second link,
goes to /lost+found, and is removed there. Then the bucket is readable again, and the new index is
damaged. --control leaves the bucket unreadable.
"""

import os
import struct
import sys

from disk_image import Layout, access_image
from fault_cluster import Cluster, exit_with_verdict, write_file
from regressions.damage.second_repair_adopts_leaked_bucket import flip_bits_and_repair, list_buckets

INDEX_TYPE = 9


def list_indexes(cluster: Cluster, directory: int) -> set[int]:
    layout = Layout(cluster)
    numbers = range(layout.record_count * len(layout.group_offsets))
    return {
        offset
        for offset in map(layout.get_record_offset, numbers)
        if struct.unpack("<4xH26xI", access_image(cluster, offset, 36)) == (INDEX_TYPE, directory)
    }


def main() -> int:
    with Cluster(1, "128M") as cluster:
        shots = cluster.get_path(0, "shots")
        os.mkdir(shots)
        write_file(f"{shots}/frame", b"pixels")
        os.link(f"{shots}/frame", cluster.get_path(0, "link"))
        os.unlink(cluster.get_path(0, "link"))
        directory, file = os.stat(shots).st_ino, os.stat(f"{shots}/frame").st_ino
        cluster.control_node(0, "stop")
        buckets, indexes = list_buckets(cluster, directory), list_indexes(cluster, directory)
        assert flip_bits_and_repair(cluster, buckets | indexes) == 0, "the first repair failed"
        os.unlink(cluster.get_path(0, f"lost+found/#{file}"))
        cluster.control_node(0, "stop")
        offsets = list_indexes(cluster, directory) - indexes
        offsets |= set() if "--control" in sys.argv else buckets
        assert flip_bits_and_repair(cluster, offsets) == 0, "the second repair failed"
        actual = os.listdir(shots)
    print(f"names in /shots: expected=[] {actual=}")
    return int(bool(actual))


if __name__ == "__main__":
    exit_with_verdict(main)
