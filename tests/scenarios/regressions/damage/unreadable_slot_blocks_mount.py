"""One unreadable sector of a slot does not prevent the first mount of a volume.

Each read of the header, the log header or the first table sector of slot 0 fails with a medium
error, until it is written. --control flips a bit of those sectors instead.
"""

import sys

from disk_image import LOG_OFFSET, SECTOR_SIZE, flip_bit
from fault_cluster import KIB, MIB, Cluster, exit_with_verdict, read_file, write_file

SLOT_COUNT = 8
SECTOR_OFFSETS = {
    "slot header": 1028 * KIB + SLOT_COUNT * SECTOR_SIZE,
    "log header": LOG_OFFSET,
    "slot table": LOG_OFFSET + MIB,
}


def can_mount(offset: int) -> bool:
    with Cluster(1, "256M") as cluster:
        write_file(cluster.get_path(0, "file"), b"data")
        cluster.control_node(0, "stop")
        if "--control" in sys.argv:
            flip_bit(cluster, offset + 40)
        else:
            cluster.inject_fault("unreadable-sector", "--offset", offset)
        return (
            cluster.control_node(0, "start", check=False).returncode == 0
            and read_file(cluster.get_path(0, "file")) == b"data"
        )


def main() -> int:
    failures = [name for name, offset in SECTOR_OFFSETS.items() if not can_mount(offset)]
    print(f"sectors that prevent the mount: expected=[] actual={failures}")
    return int(bool(failures))


if __name__ == "__main__":
    exit_with_verdict(main)
