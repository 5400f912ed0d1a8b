"""Access to the device of a cluster's stand-in, with the layout for sectors of 512 bytes."""

import contextlib
import os
import signal
import struct
import subprocess
import time
from collections.abc import Iterator

from fault_cluster import BINARY, MIB, Cluster, read_file

CHUNK_SIZE, STRIPE_COUNT, SECTOR_SIZE, BLOCK_SIZE = 4 * MIB, 31, 512, 4096
BITS_PER_BITMAP_SECTOR = 3840
# These describe the log of slot 0.
LOG_OFFSET, LOG_COPY_DISTANCE = 2 * MIB, (MIB - BLOCK_SIZE) // 2
CHECKPOINT_TIMEOUT = 3  # A node checkpoints its log after 1 s.


def get_disk_url(cluster: Cluster) -> str:
    return read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()


def access_image(cluster: Cluster, offset: int, size: int = 0, data: bytes = b"") -> bytes:
    """Reads `size` bytes within one chunk, after writing `data`."""
    chunk, chunk_offset = divmod(offset, CHUNK_SIZE)
    stripe_offset = chunk // STRIPE_COUNT * CHUNK_SIZE + chunk_offset
    with open(f"{cluster.directory}/image/stripe-{chunk % STRIPE_COUNT:02}", "r+b") as stripe:
        os.pwrite(stripe.fileno(), data, stripe_offset)
        return os.pread(stripe.fileno(), size, stripe_offset).ljust(size, b"\0")


def copy_chunks(source: Cluster, target: Cluster, start: int, end: int) -> None:
    for offset in range(start, end, CHUNK_SIZE):
        access_image(target, offset, data=access_image(source, offset, CHUNK_SIZE))


class Layout:
    def __init__(self, cluster: Cluster) -> None:
        slot_count, log_size, table_size, group_count, self.record_count, block_count = (
            struct.unpack("<I5Q", access_image(cluster, 100, 44))
        )
        sector_count = 1 + sum(
            -(-count // BITS_PER_BITMAP_SECTOR) for count in (self.record_count, block_count)
        )
        self.header_and_bitmaps_size = -(-sector_count * SECTOR_SIZE // BLOCK_SIZE) * BLOCK_SIZE
        group_size = (
            self.header_and_bitmaps_size
            + self.record_count * SECTOR_SIZE
            + block_count * BLOCK_SIZE
        )
        start = LOG_OFFSET + slot_count * (log_size + table_size)
        self.group_offsets = [start + group * group_size for group in range(group_count)]

    def get_record_offset(self, number: int) -> int:
        group, index = divmod(number, self.record_count)
        return self.group_offsets[group] + self.header_and_bitmaps_size + index * SECTOR_SIZE


def list_log_entries(cluster: Cluster) -> list[int]:
    """Returns the offsets of the entries of log 0, whose ring has not wrapped."""
    offsets = [LOG_OFFSET + BLOCK_SIZE]
    while entry_size := struct.unpack("<I", access_image(cluster, offsets[-1] + 4, 4))[0]:
        offsets.append(offsets[-1] + -(-entry_size // SECTOR_SIZE) * SECTOR_SIZE)
    return offsets[:-1]


def damage_entry_and_copy(cluster: Cluster, offset: int) -> None:
    for distance in (0, LOG_COPY_DISTANCE):
        access_image(cluster, offset + distance + 100, data=b"damaged!")


@contextlib.contextmanager
def crash_all_nodes_at_exit(cluster: Cluster) -> Iterator[None]:
    """Begins with empty logs, and kills the nodes before they can checkpoint the body's changes."""
    process_groups = [os.getpgid(status["pid"]) for status in cluster.wait_until_healthy()]
    time.sleep(CHECKPOINT_TIMEOUT)
    yield
    for process_group in process_groups:
        os.killpg(process_group, signal.SIGKILL)
    for node in range(cluster.node_count):
        cluster.control_node(node, "kill")


@contextlib.contextmanager
def mount_snapshot(cluster: Cluster) -> Iterator[str]:
    mountpoint = f"{cluster.directory}/snapshot"
    os.makedirs(mountpoint, exist_ok=True)
    daemon = subprocess.Popen(
        [BINARY, "mount", get_disk_url(cluster), mountpoint, "-o", "snapshot", "--foreground"],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        assert daemon.stdout and "mounted" in daemon.stdout.readline(), "the snapshot mount failed"
        yield mountpoint
    finally:
        daemon.terminate()
        daemon.wait(100)
