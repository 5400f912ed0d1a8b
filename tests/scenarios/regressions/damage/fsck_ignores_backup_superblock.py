"""fsck reports a destroyed backup superblock, in JSON and in text, and --repair restores it.

--control leaves it intact, and expects no report.
"""

import json
import os
import sys

from disk_image import get_disk_url
from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs

IS_CONTROL = "--control" in sys.argv
SECTOR_SIZE, MAGIC_SIZE = 512, 8


def main() -> int:
    with Cluster(1, size="256M") as cluster:
        cluster.control_node(0, "stop")
        with open(f"{cluster.directory}/image/stripe-00", "r+b") as stripe:
            chunk = stripe.read(4 * MIB)
            offset = chunk.index(chunk[:MAGIC_SIZE], SECTOR_SIZE)
            if not IS_CONTROL:
                os.pwrite(stripe.fileno(), bytes(SECTOR_SIZE), offset)
        command = ("fsck", get_disk_url(cluster))
        has_backup = json.loads(run_rollfs(*command, "--json").stdout)["has_backup_superblock"]
        has_warning = "backup superblock is missing or damaged" in run_rollfs(*command).stdout
        run_rollfs(*command, "--repair", check=False)
        is_repaired = json.loads(run_rollfs(*command, "--json").stdout)["has_backup_superblock"]
    expected, actual = (IS_CONTROL, not IS_CONTROL, True), (has_backup, has_warning, is_repaired)
    print(f"has a backup, has a warning, has a backup after the repair: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
