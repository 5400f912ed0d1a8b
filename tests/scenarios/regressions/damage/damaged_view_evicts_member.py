"""A healthy node ends its membership because of a damaged header in the newest view record.

That view admitted node 1. When the coordinator is killed, node 1 reads the previous view, and takes
its absence there for an eviction. Its open scratch file must stay readable (STALL-3, FEN-5, ORP-1).
The control omits the damage.
"""

import errno
import os
import struct
import sys
import time

from fault_cluster import MIB, Cluster, ControlledCluster, exit_with_verdict, read_file, write_file

VIEW_MAGIC, VIEW_EPOCH_OFFSET, DAMAGE_OFFSET = b"ROLLVIEW", 24, 0


def damage_newest_view(cluster: Cluster) -> None:
    with open(f"{cluster.directory}/image/stripe-00", "r+b", buffering=0) as stripe:
        chunk = stripe.read(4 * MIB)
        offsets = [
            offset for offset in range(0, len(chunk), 512) if chunk.startswith(VIEW_MAGIC, offset)
        ]
        if len(offsets) != 2:
            raise RuntimeError(f"expected 2 view records, found them at offsets={offsets}")
        offset = DAMAGE_OFFSET + max(
            offsets, key=lambda start: struct.unpack_from("<Q", chunk, start + VIEW_EPOCH_OFFSET)
        )
        os.pwrite(stripe.fileno(), bytes([chunk[offset] ^ 1]), offset)


def main() -> int:
    with ControlledCluster(2) as cluster:
        cluster.control_node(1, "stop")
        cluster.control_node(1, "start")
        cluster.wait_until_healthy()
        write_file(cluster.get_path(0, "frame"), b"data")
        descriptor = os.open(cluster.get_path(1, "scratch"), os.O_RDWR | os.O_CREAT)
        os.unlink(cluster.get_path(1, "scratch"))
        os.write(descriptor, b"data")
        time.sleep(2)
        if "--control" not in sys.argv:
            damage_newest_view(cluster)
        cluster.control_node(0, "kill")
        try:
            with open(descriptor, "rb", buffering=0):
                read_file(cluster.get_path(1, "frame"))  # Waits for the recovery of node 0.
                result = os.pread(descriptor, 10, 0).decode()
        except OSError as error:
            result = errno.errorcode[error.errno]
    print(f"pread of the scratch file on the healthy node: expected=data actual={result}")
    return int(result != "data")


if __name__ == "__main__":
    exit_with_verdict(main)
