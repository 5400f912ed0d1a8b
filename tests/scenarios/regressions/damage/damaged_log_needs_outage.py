"""The files of a crashed node stay readable with one damaged bit in a log entry.

The damaged entry belongs to another file. --control leaves the log intact.
"""

import os
import signal
import struct
import subprocess
import sys
import time
from typing import BinaryIO

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv
RING_OFFSET, SECTOR_SIZE = 2 * MIB + 4096, 512


def find_log_end(stripe: BinaryIO) -> int:
    offset = RING_OFFSET
    while entry_size := struct.unpack("<I", os.pread(stripe, 4, offset + 4))[0]:
        offset += -(-entry_size // SECTOR_SIZE) * SECTOR_SIZE
    return offset


def run_test() -> int:
    with Cluster(2) as cluster, open(f"{cluster.directory}/image/stripe-00", "r+b") as stripe:
        statuses = cluster.wait_until_healthy()
        writer = next(node for node, status in enumerate(statuses) if status["node_id"] == 0)
        write_file(cluster.get_path(writer, "asset"), b"data")
        time.sleep(3)
        offset = find_log_end(stripe.fileno()) + 100
        for index in range(3):
            write_file(cluster.get_path(writer, f"temporary{index}"), b"x")
        os.killpg(os.getpgid(statuses[writer]["pid"]), signal.SIGKILL)
        time.sleep(0.2)
        if not IS_CONTROL:
            os.pwrite(stripe.fileno(), bytes([os.pread(stripe.fileno(), 1, offset)[0] ^ 1]), offset)
        time.sleep(10)
        url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
        repair = run_rollfs("fsck", url, "--repair", check=False)
        result = subprocess.run(
            ["cat", cluster.get_path(1 - writer, "asset")], capture_output=True, timeout=100
        )
    print(
        "read of an old file: expected b'data', "
        f"actual {result.stdout or result.stderr[-20:]}; online repair: {repair.stderr.strip()!r}"
    )
    return int(result.stdout != b"data")


if __name__ == "__main__":
    exit_with_verdict(run_test)
