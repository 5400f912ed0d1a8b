"""After the conversion of a volume with a damaged record bitmap and a repair, quotas are exact.

The conversion skips the group. `fsck --repair` rebuilds the bitmap, and `quota check --repair`
follows. The owner's usage must then include the files of that group. --control omits the damage.
"""

import json
import os
import sys

from disk_image import SECTOR_SIZE, Layout, access_image, get_disk_url
from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file
from releases import FORMAT_1_ARGUMENTS, convert_offline

USER_ID, FILE_COUNT = 1234, 8


def main() -> int:
    with Cluster(1, "512M", FORMAT_1_ARGUMENTS) as cluster:
        root = cluster.get_path(0)
        for index in range(FILE_COUNT):
            write_file(f"{root}/{index}", bytes(MIB))
            os.chown(f"{root}/{index}", USER_ID, USER_ID)
        layout = Layout(cluster)
        group = os.stat(f"{root}/0").st_ino // layout.record_count
        cluster.control_node(0, "stop")
        if "--control" not in sys.argv:
            access_image(cluster, layout.group_offsets[group] + SECTOR_SIZE + 100, data=b"damaged!")
        convert_offline(cluster)
        cluster.control_node(0, "stop")
        print(run_rollfs("fsck", get_disk_url(cluster), "--repair").stdout, end="")
        cluster.control_node(0, "start")
        print(run_rollfs("quota", "check", root, "--repair").stdout, end="")
        quota = json.loads(run_rollfs("quota", "get", root, "--user", USER_ID, "--json").stdout)
    expected, actual = (FILE_COUNT, FILE_COUNT * MIB), (quota["used_inodes"], quota["used_bytes"])
    print(f"inodes and bytes of the owner: {expected=} {actual=} is_exact={quota['is_exact']}")
    return int(expected != actual)


if __name__ == "__main__":
    exit_with_verdict(main)
