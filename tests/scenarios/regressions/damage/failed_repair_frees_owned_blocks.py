"""A repair without space reuses no block that a file still maps.

A node crashes during a truncation. The repair has no block left to rewrite that file, and advises
to mount the volume and free some space. Removing the file then frees blocks of other owners.
--control leaves enough free blocks for the repair.
"""

import contextlib
import os
import re
import subprocess
import sys
import time

from disk_image import Layout, access_image, get_disk_url
from disk_proxy import mount_and_crash
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs

IS_CONTROL = "--control" in sys.argv
EXTENT_COUNT = 5000  # A truncation writes a checkpoint after 4,096 extents.
LINK_COUNT = 2300


def damage_record(cluster: Cluster, number: int) -> None:
    access_image(cluster, Layout(cluster).get_record_offset(number) + 80, data=b"damaged!")


def write_until_full(path: str, pattern: bytes) -> int:
    """Returns the fsynced size."""
    with open(path, "wb", buffering=0) as file:
        with contextlib.suppress(OSError):  # ENOSPC ends the loop.
            while True:
                file.write(pattern * 262144)
        os.fsync(file.fileno())
        return file.tell()


def populate_volume(root: str) -> None:
    """Leaves 32 large directories that list `damaged`, and the fragmented file `cache`."""
    for name in ("damaged", "linked"):
        os.mknod(f"{root}/{name}")
    for directory in range(32):
        os.mkdir(f"{root}/{directory}")
    for directory in range(32):
        os.link(f"{root}/damaged", f"{root}/{directory}/damaged")
        for index in range(LINK_COUNT):
            os.link(f"{root}/linked", f"{root}/{directory}/{index:_>255}")
    with open(f"{root}/cache", "wb", 0) as cache, open(f"{root}/spacer", "wb", 0) as spacer:
        for _ in range(EXTENT_COUNT):
            cache.write(b"c" * 4096)
            cache.seek(4096, os.SEEK_CUR)  # Blocks that are adjacent on the disk must not merge.
            spacer.write(b"s" * 4096)
    if not IS_CONTROL:
        write_until_full(f"{root}/filler", b"f")


def crash_during_truncation(cluster: Cluster, name: str, inode_number: int) -> None:
    flags_offset = Layout(cluster).get_record_offset(inode_number) + 56

    def is_truncation_unfinished() -> bool:
        return bool(access_image(cluster, flags_offset, 1)[0] & 1)

    with mount_and_crash(cluster, is_truncation_unfinished) as mountpoint:
        command = ["truncate", "-s", "800K", f"{mountpoint}/{name}"]
        job = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    job.wait()
    assert is_truncation_unfinished(), "the disk has no unfinished truncation"


def is_complete(directory: str) -> bool:
    try:
        return len(os.listdir(directory)) >= LINK_COUNT
    except OSError:
        return False


def run_scenario() -> int:
    with Cluster(1, "256M", ["--disk-latency", "0us"]) as cluster:
        root = cluster.get_path(0)
        populate_volume(root)
        damaged_inode = os.stat(f"{root}/damaged").st_ino
        cache_inode = os.stat(f"{root}/cache").st_ino
        cluster.control_node(0, "stop")
        crash_during_truncation(cluster, "cache", cache_inode)
        damage_record(cluster, damaged_inode)
        report = run_rollfs("fsck", get_disk_url(cluster), "--repair", check=False)
        print(*re.findall(r"repair: /cache.*", report.stdout))
        print(f"repair: status={report.returncode}, stderr={report.stderr.splitlines()[-1:]}")

        cluster.control_node(0, "start")
        run_rollfs("node", "end-quarantine", root)  # Withheld blocks could hide a reuse.
        os.mknod(f"{root}/later")  # The full volume may refuse a new file.
        size = write_until_full(f"{root}/frame", b"p")
        assert all(is_complete(f"{root}/{directory}") for directory in range(32))
        os.unlink(f"{root}/cache")
        time.sleep(3)
        write_until_full(f"{root}/later", b"l")
        cluster.control_node(0, "stop")
        cluster.control_node(0, "start")
        wrong_size = size - read_file(f"{root}/frame").count(b"p")
        damaged_count = sum(not is_complete(f"{root}/{directory}") for directory in range(32))
    print(f"expected 0 of {size} fsynced bytes to be wrong, actual {wrong_size}")
    print(f"expected 0 directories with unreadable names, actual {damaged_count}")
    return 1 if wrong_size or damaged_count else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
