"""Files count toward their owner after the repair of a directory that the conversion has skipped.

The index of a directory is damaged in disk format 1. After the conversion and `fsck --repair`, all
its files are intact, and `quota get` must count them. --control damages it after the conversion.
"""

import json
import os
import sys
import time

from disk_image import Layout, access_image, flip_bit, get_disk_url
from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file
from releases import FORMAT_1_ARGUMENTS, convert_offline

FILE_COUNT, USER_ID = 20, 2000
ENVELOPE_SIZE = 32
INDEX_NUMBER_OFFSET = ENVELOPE_SIZE + 80  # In an inode.


def damage_index(cluster: Cluster) -> None:
    number = os.stat(cluster.get_path(0, "shots")).st_ino
    cluster.control_node(0, "stop")
    layout = Layout(cluster)
    field = access_image(cluster, layout.get_record_offset(number) + INDEX_NUMBER_OFFSET, 8)
    flip_bit(cluster, layout.get_record_offset(int.from_bytes(field, "little")) + ENVELOPE_SIZE)
    cluster.control_node(0, "start")


def convert_volume(cluster: Cluster) -> None:
    convert_offline(cluster)
    time.sleep(2)  # The node learns of the end of the conversion within 1 s.


def main() -> int:
    with Cluster(1, "256M", [*FORMAT_1_ARGUMENTS, "--disk-latency", "0s"]) as cluster:
        directory = cluster.get_path(0, "shots")
        os.mkdir(directory)
        for index in range(FILE_COUNT):
            write_file(f"{directory}/{index}", bytes(MIB))
            os.chown(f"{directory}/{index}", USER_ID, 0)
        steps = [damage_index, convert_volume]
        for step in reversed(steps) if "--control" in sys.argv else steps:
            step(cluster)
        cluster.control_node(0, "stop")
        run_rollfs("fsck", get_disk_url(cluster), "--repair")
        cluster.control_node(0, "start")
        assert len(os.listdir(directory)) == FILE_COUNT
        convert_volume(cluster)  # A fix may resume the conversion after the repair.
        print(run_rollfs("quota", "check", directory, "--repair").stdout, end="")
        result = run_rollfs("quota", "get", directory, "--user", USER_ID, "--json")
    quota = json.loads(result.stdout)
    print(f"used_bytes: expected={FILE_COUNT * MIB} actual={quota['used_bytes']}")
    return int(quota["used_bytes"] != FILE_COUNT * MIB)


if __name__ == "__main__":
    exit_with_verdict(main)
