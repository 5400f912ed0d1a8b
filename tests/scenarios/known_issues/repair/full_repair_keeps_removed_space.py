"""After `fsck --repair` of a full volume, the removal of an intact file makes room for a new one.

The inode of a truncated file reverts after its blocks have been reused, and the repair has no space
for their copies. Disk format 1 has no checksums that would show the wrong owner.
--control omits the reversion.
"""

import os
import sys

from disk_image import SECTOR_SIZE, Layout, access_image, get_disk_url
from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file
from mount_state import get_error
from regressions.damage.failed_repair_frees_owned_blocks import write_until_full
from releases import FORMAT_1_ARGUMENTS, convert_offline


def main() -> int:
    with Cluster(1, "128M", FORMAT_1_ARGUMENTS) as cluster:
        root = cluster.get_path(0)
        write_file(f"{root}/reverted", b"r" * 32 * MIB)
        write_file(f"{root}/intact", b"i" * 16 * MIB)
        offset = Layout(cluster).get_record_offset(os.stat(f"{root}/reverted").st_ino)
        cluster.control_node(0, "stop")
        old_sector = access_image(cluster, offset, SECTOR_SIZE)
        cluster.control_node(0, "start")
        os.truncate(f"{root}/reverted", 0)
        write_until_full(f"{root}/filler", b"f")
        cluster.control_node(0, "stop")
        if "--control" not in sys.argv:
            access_image(cluster, offset, data=old_sector)
        print(run_rollfs("fsck", get_disk_url(cluster), "--repair", check=False).stdout[-500:])
        convert_offline(cluster)
        os.truncate(f"{root}/intact", 0)
        os.unlink(f"{root}/intact")
        actual = get_error(write_file, f"{root}/new", b"n" * 8 * MIB)
    print(f"errno of a write after the removal: expected=0 {actual=}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
