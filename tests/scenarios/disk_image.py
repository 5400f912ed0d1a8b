"""Access to the device of a cluster's stand-in, with the layout for sectors of 512 bytes."""

import contextlib
import ctypes
import os
import signal
import struct
import subprocess
import time
from collections.abc import Iterator

from fault_cluster import BINARY, MIB, Cluster, read_file

CHUNK_SIZE, STRIPE_COUNT, SECTOR_SIZE, BLOCK_SIZE = 4 * MIB, 31, 512, 4096
BITS_PER_BITMAP_SECTOR = 3840
# These describe the log of slot 0, in format 2.
LOG_OFFSET, RING_SIZE = 2 * MIB, MIB // 2 - BLOCK_SIZE
RING_OFFSET = LOG_OFFSET + BLOCK_SIZE
LOG_SECTOR_HEADER = struct.Struct("<IQQHH")
ZSTD_MAGIC, MAX_COMPRESSED_CONTENT_SIZE = bytes.fromhex("28b52ffd"), MIB // 8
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
        spare_size = int.from_bytes(access_image(cluster, 216, 8), "little")
        start = LOG_OFFSET + slot_count * (log_size + table_size) + spare_size
        # Otherwise a scenario could pass because it damages the wrong sector.
        stated_offset = int.from_bytes(access_image(cluster, start + 16, 8), "little")
        assert stated_offset == start, f"no group header is at offset {start}"
        self.group_offsets = [start + group * group_size for group in range(group_count)]

    def get_record_offset(self, number: int) -> int:
        group, index = divmod(number, self.record_count)
        return self.group_offsets[group] + self.header_and_bitmaps_size + index * SECTOR_SIZE


def read_log_entries(cluster: Cluster) -> dict[int, bytes]:
    """Returns the entries of log 0 by disk offset. It was opened once, and has not wrapped."""
    ring = access_image(cluster, RING_OFFSET, RING_SIZE)
    entries: dict[int, bytes] = {}
    for position in range(0, RING_SIZE, SECTOR_SIZE):
        _, log_id, _, entry_distance, _ = LOG_SECTOR_HEADER.unpack_from(ring, position)
        if log_id == 0:
            break
        offset = RING_OFFSET + position - entry_distance * SECTOR_SIZE
        payload = ring[position + LOG_SECTOR_HEADER.size : position + SECTOR_SIZE]
        entries[offset] = entries.get(offset, b"") + payload
    return entries


def decompress_log_entry(entry: bytes) -> bytes:
    """Returns the plain encoding of a value of read_log_entries()."""
    if not entry.startswith(ZSTD_MAGIC):
        return entry
    zstd = ctypes.CDLL("libzstd.so.1")
    plain = ctypes.create_string_buffer(MAX_COMPRESSED_CONTENT_SIZE)
    frame_size = zstd.ZSTD_findFrameCompressedSize(entry, ctypes.c_size_t(len(entry)))
    if frame_size < 0:
        raise RuntimeError(f"the compressed log entry of {len(entry)} bytes is incomplete")
    size = zstd.ZSTD_decompress(
        plain, ctypes.c_size_t(len(plain)), entry, ctypes.c_size_t(frame_size)
    )
    if size < 0:
        raise RuntimeError(f"ZSTD_decompress failed with code {-size}")
    return plain.raw[:size]


def list_log_entries(cluster: Cluster) -> list[int]:
    return list(read_log_entries(cluster))


def flip_bit(cluster: Cluster, offset: int) -> None:
    access_image(cluster, offset, data=bytes([access_image(cluster, offset, 1)[0] ^ 1]))


def damage_entry_and_copy(cluster: Cluster, offset: int) -> None:
    for distance in (0, RING_SIZE):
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
