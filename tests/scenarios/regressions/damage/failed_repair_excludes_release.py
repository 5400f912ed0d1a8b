"""After a repair that lacks space, release 1.3.1 can mount a volume at protocol 1.3.
Needs ROLLFS_1_3_1_BINARY. --control leaves enough free inodes for the repair.
"""

import contextlib
import os
import sys

from disk_image import Layout
from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs
from releases import PREVIOUS_BINARY

IS_CONTROL = "--control" in sys.argv


def get_disk_url(cluster: Cluster) -> str:
    return str(read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode())


def access_image(cluster: Cluster, offset: int, size: int, data: bytes = b"") -> bytes:
    """Reads `size` bytes of the stand-in's device, after writing `data`."""
    chunk, chunk_offset = divmod(offset, 4 * MIB)
    stripe_offset = chunk // 31 * 4 * MIB + chunk_offset
    with open(f"{cluster.directory}/image/stripe-{chunk % 31:02}", "r+b") as stripe:
        os.pwrite(stripe.fileno(), data, stripe_offset)
        return os.pread(stripe.fileno(), size, stripe_offset)


def damage_record(cluster: Cluster, number: int) -> None:
    access_image(cluster, Layout(cluster).get_record_offset(number) + 80, 8, b"damaged!")


def run_scenario() -> int:
    release = PREVIOUS_BINARY
    with Cluster(1, "64M", ["--disk-latency", "0us", "-o", "max_protocol=1.3"]) as cluster:
        root = cluster.get_path(0)
        with contextlib.suppress(OSError):  # ENOSPC ends the loop.
            for index in range(100 if IS_CONTROL else 10000):
                os.mknod(f"{root}/{index}")
        damaged_inode = os.stat(f"{root}/0").st_ino
        cluster.control_node(0, "stop")
        damage_record(cluster, damaged_inode)
        repair = run_rollfs("fsck", get_disk_url(cluster), "--repair", check=False)
        print(f"repair status {repair.returncode}: {repair.stderr.splitlines()[-1:]}")
        mount = cluster.control_node(0, "start", "--binary", release, check=False)
    print(f"expected mount status 0, actual {mount.returncode} {mount.stderr.strip()}")
    return 1 if mount.returncode else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
