"""fsck reports a destroyed backup superblock. --control leaves it intact, and expects no report."""

import os
import sys

from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs

IS_CONTROL = "--control" in sys.argv
SECTOR_SIZE, MAGIC_SIZE = 512, 8


def main() -> int:
    with Cluster(1, size="256M") as cluster:
        run_rollfs("cluster", "down", cluster.directory)
        with open(f"{cluster.directory}/image/stripe-00", "r+b") as stripe:
            chunk = stripe.read(4 * MIB)
            offset = chunk.index(chunk[:MAGIC_SIZE], SECTOR_SIZE)
            if not IS_CONTROL:
                os.pwrite(stripe.fileno(), bytes(SECTOR_SIZE), offset)
        is_clean = run_rollfs("cluster", "fsck", cluster.directory, check=False).returncode == 0
    print(f"is_clean: expected {IS_CONTROL}, actual {is_clean}")
    return int(is_clean != IS_CONTROL)


if __name__ == "__main__":
    exit_with_verdict(main)
