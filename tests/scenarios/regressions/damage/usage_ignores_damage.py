"""`usage` counts the files of a group with a damaged header, or fails.
--control omits the damage.
"""

import json
import os
import struct
import sys

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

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


def run_scenario() -> int:
    with Cluster(1, "64M") as cluster:
        write_file(cluster.get_path(0, "frame"), b"p" * MIB)
        cluster.control_node(0, "stop")
        if not IS_CONTROL:
            slot_count, log_size, table_size = struct.unpack("<I2Q", access_image(cluster, 100, 20))
            group_offset = 2 * MIB + slot_count * (log_size + table_size)
            access_image(cluster, group_offset + 40, 8, b"damaged!")
        result = run_rollfs("usage", get_disk_url(cluster), "--json", check=False)
    actual = "a failure" if result.returncode else json.loads(result.stdout)["allocated_bytes"]
    print(f"expected {MIB} bytes or a failure, actual {actual}; stderr: {result.stderr!r}")
    return 0 if actual in (MIB, "a failure") else 1


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
