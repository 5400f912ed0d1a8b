"""`fsck --repair` names every file that it removes, also beyond 100,000.
--control damages 1,000 inodes instead of 101,000.
"""

import os
import sys

from disk_image import Layout
from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs

IS_CONTROL = "--control" in sys.argv
DIRECTORY_COUNT = 1 if IS_CONTROL else 101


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
    with Cluster(1, "4G", ["--disk-latency", "0us"]) as cluster:
        root = cluster.get_path(0)
        inodes = {}
        for directory in range(DIRECTORY_COUNT):
            os.mkdir(f"{root}/{directory}")
            for index in range(1000):
                os.mknod(f"{root}/{directory}/frame-{index}")
            for entry in os.scandir(f"{root}/{directory}"):
                inodes[entry.path[len(root) :]] = entry.inode()
        cluster.control_node(0, "stop")
        for number in inodes.values():
            damage_record(cluster, number)
        report = run_rollfs("fsck", get_disk_url(cluster), "--repair").stdout
    unreported_count = len(inodes.keys() - set(report.split()))
    print(*report.splitlines()[-6:], sep="\n")
    print(f"expected 0 of {len(inodes)} lost files to be unreported, actual {unreported_count}")
    return 1 if unreported_count else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
