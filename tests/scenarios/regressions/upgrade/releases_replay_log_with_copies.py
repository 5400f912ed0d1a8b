"""The earlier releases replay and repair a log whose entries have copies.

The node is killed under load. Its ring has wrapped and is nearly full. The last entry is torn, and
only its copy is complete. In the variant "salvage", the header of the log is damaged too.
"""

import contextlib
import itertools
import os
import re
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file

LOG_OFFSET, RING_SIZE, SECTOR_SIZE = 2 * MIB, MIB - 4096, 512
RING_OFFSET = LOG_OFFSET + 4096
WRITER_COUNT = 8


def read_log_header(stripe: int) -> bytes:
    return os.pread(stripe, SECTOR_SIZE, LOG_OFFSET)


def decode_log_header(header: bytes) -> tuple[int, ...]:
    """Returns the identifier, the tail position and the tail sequence."""
    return struct.unpack_from("<3Q", header, 32)


def write_files(prefix: str, durable_paths: list[str]) -> None:
    with contextlib.suppress(OSError):  # The kill ends the loop.
        for index in itertools.count():
            write_file(f"{prefix}-{index}", f"{prefix}-{index}".encode())
            durable_paths.append(f"{prefix}-{index}")


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 * (checksum & 1))
    return checksum ^ 0xFFFFFFFF


def append_torn_entry(stripe: int) -> int:
    """Appends an empty entry, torn in place and whole as a copy, and returns its position."""
    log_id, position, sequence = decode_log_header(read_log_header(stripe))
    ring = os.pread(stripe, RING_SIZE, RING_OFFSET)
    while struct.unpack_from("<2Q", ring, position % RING_SIZE + 16) == (log_id, sequence):
        size = struct.unpack_from("<I", ring, position % RING_SIZE + 4)[0]
        position, sequence = position + -(-size // SECTOR_SIZE) * SECTOR_SIZE, sequence + 1
    volume_id = os.pread(stripe, 8, 32)
    body = struct.pack("<I8s3Q2H2I", 52, volume_id, log_id, sequence, 0, 1, 1, 0, 0)
    entry = struct.pack("<I", compute_crc32c(body)) + body
    os.pwrite(stripe, entry[:-1] + b"\xff", RING_OFFSET + position % RING_SIZE)
    os.pwrite(stripe, entry, RING_OFFSET + (position + RING_SIZE // 2) % RING_SIZE)
    return position


def rewind_tail(stripe: int, headers: list[bytes], head_position: int) -> None:
    """Restores the oldest of `headers` whose entries remain, as if the checkpoints had stalled."""
    header = next(
        header
        for header in headers
        if head_position - decode_log_header(header)[1] < RING_SIZE // 2
        and struct.pack("<I", compute_crc32c(header[4:])) == header[:4]
    )
    os.pwrite(stripe, header, LOG_OFFSET)


def count_violations(release: str, variant: str) -> int:
    durable_paths: list[str] = []
    with (
        Cluster(1, "1G", ["-o", "max_protocol=1.2"]) as cluster,
        open(f"{cluster.directory}/image/stripe-00", "r+b") as stripe,
    ):
        process_group = os.getpgid(cluster.wait_until_healthy()[0]["pid"])
        os.mkdir(cluster.get_path(0, "files"))
        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            writers = [
                pool.submit(write_files, cluster.get_path(0, f"files/{index}"), durable_paths)
                for index in range(WRITER_COUNT)
            ]
            headers = [read_log_header(stripe.fileno())]
            while decode_log_header(headers[-1])[1] < RING_SIZE:
                assert not all(writer.done() for writer in writers), "the writers have failed"
                time.sleep(0.01)
                headers.append(read_log_header(stripe.fileno()))
            os.killpg(process_group, signal.SIGKILL)
        time.sleep(1)  # The disk completes the commands of the killed node.
        headers.append(read_log_header(stripe.fileno()))
        rewind_tail(stripe.fileno(), headers, append_torn_entry(stripe.fileno()))
        if variant == "salvage":
            os.pwrite(stripe.fileno(), b"damaged!", LOG_OFFSET + 40)
        if variant != "replay":
            disk_log = read_file(f"{cluster.directory}/logs/disk.log").decode()
            command = [release, "fsck", re.findall(r"tcp://\S+", disk_log)[-1], "--repair"]
            subprocess.run(command, check=True, capture_output=True, timeout=100)
        cluster.control_node(0, "start", "--binary", release)
        lost_count = sum(
            not os.path.exists(path) or read_file(path) != path.encode() for path in durable_paths
        )
    print(
        f"{variant} by {release}: expected 0 of {len(durable_paths)} files to be lost, "
        f"actual {lost_count}; fsck exit status {cluster.fsck_result.returncode}"
    )
    return lost_count + cluster.fsck_result.returncode


def run_scenario() -> int:
    releases = [os.path.abspath(os.environ[f"ROLLFS_{name}_BINARY"]) for name in ("1_2_1", "1_2_0")]
    cases = itertools.product(releases, ("replay", "repair", "salvage"))
    return 1 if sum(itertools.starmap(count_violations, cases)) else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
