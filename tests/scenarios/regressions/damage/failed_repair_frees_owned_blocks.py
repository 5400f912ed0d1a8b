"""A repair without space reuses no block that a file still maps.

A node crashes during a truncation. The repair has no block left to rewrite that file, and advises
to mount the volume and free some space. Removing the file then frees blocks of other owners.
--control leaves enough free blocks for the repair.
"""

import contextlib
import os
import re
import signal
import struct
import subprocess
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs

IS_CONTROL = "--control" in sys.argv
EXTENT_COUNT = 5000  # A truncation writes a checkpoint after 4,096 extents.
LINK_COUNT = 2300


def access_image(cluster: Cluster, offset: int, size: int, data: bytes = b"") -> bytes:
    """Reads `size` bytes of the stand-in's device, after writing `data`."""
    chunk, chunk_offset = divmod(offset, 4 * MIB)
    stripe_offset = chunk // 31 * 4 * MIB + chunk_offset
    with open(f"{cluster.directory}/image/stripe-{chunk % 31:02}", "r+b") as stripe:
        os.pwrite(stripe.fileno(), data, stripe_offset)
        return os.pread(stripe.fileno(), size, stripe_offset)


def get_record_offset(cluster: Cluster, number: int) -> int:
    """Follows the layout of docs/disk-format.md for a small volume with sectors of 512 bytes."""
    slot_count, log_size, table_size, _, record_count, block_count = struct.unpack(
        "<I5Q", access_image(cluster, 100, 44)
    )
    table_start = -(-(1 + -(-record_count // 3840) + -(-block_count // 3840)) // 8) * 4096
    group_size = table_start + record_count * 512 + block_count * 4096
    group, index = divmod(number, record_count)
    first_group_offset = 2 * MIB + slot_count * (log_size + table_size)
    return int(first_group_offset + group * group_size + table_start + index * 512)


def damage_record(cluster: Cluster, number: int) -> None:
    access_image(cluster, get_record_offset(cluster, number) + 80, 8, b"damaged!")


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
            spacer.write(b"s" * 4096)
    if not IS_CONTROL:
        write_until_full(f"{root}/filler", b"f")


def crash_during_truncation(cluster: Cluster, path: str) -> None:
    process_group = os.getpgid(cluster.wait_until_healthy()[0]["pid"])
    flags_offset = get_record_offset(cluster, os.stat(path).st_ino) + 56
    job = subprocess.Popen(["truncate", "-s", "400K", path], stderr=subprocess.DEVNULL)
    while not access_image(cluster, flags_offset, 1)[0] & 1 and job.poll() is None:
        pass
    os.killpg(process_group, signal.SIGKILL)
    job.wait()
    # The flag stays on the disk until the next checkpoint, also if the job has ended meanwhile.
    assert access_image(cluster, flags_offset, 1)[0] & 1, "the disk has no unfinished truncation"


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
        run_rollfs("cluster", "down", cluster.directory)
        run_rollfs("cluster", "up", cluster.directory, "--nodes", 1, "--disk-latency", "5ms")
        crash_during_truncation(cluster, f"{root}/cache")
        damage_record(cluster, damaged_inode)
        url = re.findall(r"tcp://\S+", read_file(f"{cluster.directory}/logs/disk.log").decode())[-1]
        report = run_rollfs("fsck", url, "--repair", check=False)
        print(*re.findall(r"repair: /cache.*", report.stdout))
        print(f"repair: status={report.returncode}, stderr={report.stderr.splitlines()[-1:]}")

        cluster.control_node(0, "start")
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
