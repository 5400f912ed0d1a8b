"""No node mounts a volume whose repair was interrupted after the salvage of a log.

A crashed node's log has one damaged entry, so no node can mount. The repair applies the other
entries and closes the log before it marks the superblock. After SIGINT in between, a mount
succeeds, and the node allocates blocks twice, so new files overwrite an existing one. --control
lets the repair finish.
"""

import os
import signal
import struct
import subprocess
import sys
import time
from typing import BinaryIO

from disk_image import LOG_OFFSET, damage_entry_and_copy, decompress_log_entry, read_log_entries
from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv
BITMAP_TYPE, FILE_COUNT = 6, 200


def list_bitmap_entries(cluster: Cluster) -> list[int]:
    """Returns the offsets of the bitmap updates in log 0 (docs/design/disk-format.md)."""
    offsets = []
    for offset, stored_entry in read_log_entries(cluster).items():
        entry = decompress_log_entry(stored_entry)
        update_position = 52
        for _ in range(struct.unpack_from("<I", entry, 44)[0]):
            update_type, payload_size = struct.unpack_from("<HH", entry, update_position + 16)
            offsets += [offset] * (update_type == BITMAP_TYPE)
            update_position += 20 + payload_size
    return offsets


def write_until_refill(cluster: Cluster) -> None:
    """Writes until a later log entry confirms the refill of the block pool."""
    write_file(cluster.get_path(0, "first"), b"data")
    initial_count = len(list_bitmap_entries(cluster))
    while len(list_bitmap_entries(cluster)) == initial_count:
        write_file(cluster.get_path(0, "large"), bytes(MIB), "ab")
    for _ in range(2):
        write_file(cluster.get_path(0, "large"), bytes(MIB), "ab")


def repair_image(image_directory: str, stripe: BinaryIO) -> int:
    """Returns the exit status. The latency of 50 ms stands for the check of a large volume."""
    server = subprocess.Popen(
        [
            BINARY,
            "disk",
            "serve",
            image_directory,
            "--size",
            "1G",
            "--listen",
            "127.0.0.1:0",
            "--latency",
            "50ms",
        ],
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        open_header = os.pread(stripe, 512, LOG_OFFSET)
        repair = subprocess.Popen(
            [BINARY, "fsck", server.stdout.readline().split()[-1], "--repair"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        while repair.poll() is None and os.pread(stripe, 512, LOG_OFFSET) == open_header:
            time.sleep(0.005)
        if not IS_CONTROL:
            repair.send_signal(signal.SIGINT)
        return repair.wait(100)
    finally:
        server.terminate()
        server.wait()


def make_content(index: int) -> bytes:
    return f"frame-{index}".encode().ljust(16) * 16384


def run_scenario() -> int:
    with Cluster(1) as cluster:
        directory = cluster.directory
        process_group = os.getpgid(cluster.wait_until_healthy()[0]["pid"])
        with open(f"{directory}/image/stripe-00", "r+b") as stripe:
            write_until_refill(cluster)
            os.killpg(process_group, signal.SIGKILL)
            run_rollfs("cluster", "down", directory)
            damage_entry_and_copy(cluster, list_bitmap_entries(cluster)[-1])
            assert "bad checksum" in run_rollfs("cluster", "fsck", directory, check=False).stdout
            repair_status = repair_image(f"{directory}/image", stripe.fileno())

        if (mount := run_rollfs("cluster", "up", directory, "--nodes", 1, check=False)).returncode:
            assert repair_status != 0, "the mount failed after a complete repair"
            print(
                "expected a refused mount or 0 foreign bytes, actual:",
                mount.stderr.splitlines()[-1],
            )
            return 0
        for index in range(FILE_COUNT):
            write_file(cluster.get_path(0, f"frame-{index}"), make_content(index))
        run_rollfs("cluster", "down", directory)
        run_rollfs("cluster", "up", directory, "--nodes", 1)
        foreign_size = read_file(cluster.get_path(0, "large")).count(b"frame-") * 16
    print(
        f"repair status {repair_status}; final fsck:", cluster.fsck_result.stderr.strip() or "clean"
    )
    print(
        "expected a refused mount or 0 foreign bytes in the fsynced file, "
        f"actual: mounted, {foreign_size}"
    )
    return 1 if foreign_size or cluster.fsck_result.returncode else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
