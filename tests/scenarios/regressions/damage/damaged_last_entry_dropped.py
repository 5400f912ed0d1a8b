"""One damaged bit in the last log entry of a crashed node undoes no fsynced write.

The read on the surviving node must return the data or fail (FSCK-1, FSCK-3). --control leaves the
log intact.
"""

import os
import signal
import struct
import subprocess
import sys
import time
from typing import BinaryIO

from fault_cluster import MIB, Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv
RING_OFFSET, SECTOR_SIZE = 2 * MIB + 4096, 512


def find_last_entry(stripe: BinaryIO) -> int:
    """Returns the disk offset of the last entry of log 0, whose ring has not wrapped."""
    offset, last_offset = RING_OFFSET, None
    while entry_size := struct.unpack("<I", os.pread(stripe, 4, offset + 4))[0]:
        last_offset, offset = offset, offset + -(-entry_size // SECTOR_SIZE) * SECTOR_SIZE
    return last_offset


def run_test() -> int:
    with Cluster(2) as cluster, open(f"{cluster.directory}/image/stripe-00", "r+b") as stripe:
        statuses = cluster.wait_until_healthy()
        writer = next(node for node, status in enumerate(statuses) if status["node_id"] == 0)
        write_file(cluster.get_path(writer, "ledger"), b"old" * 2000)
        time.sleep(3)
        write_file(cluster.get_path(writer, "ledger"), b"new" * 2000, "r+b")
        os.killpg(os.getpgid(statuses[writer]["pid"]), signal.SIGKILL)
        time.sleep(0.2)
        offset = find_last_entry(stripe.fileno()) + 100
        if not IS_CONTROL:
            os.pwrite(stripe.fileno(), bytes([os.pread(stripe.fileno(), 1, offset)[0] ^ 1]), offset)
        result = subprocess.run(
            ["cat", cluster.get_path(1 - writer, "ledger")], capture_output=True, timeout=150
        )
    print(
        f"expected b'newnew' or an error, actual {result.stdout[:6] or result.stderr}; "
        f"fsck exit status {cluster.fsck_result.returncode}"
    )
    return int(result.returncode == 0 and result.stdout != b"new" * 2000)


if __name__ == "__main__":
    exit_with_verdict(run_test)
