"""fsck reports a destroyed backup superblock. --control leaves it intact, and expects no report."""

import json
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
        report = json.loads(run_rollfs("cluster", "fsck", cluster.directory, "--json").stdout)
    has_backup = report.get("has_backup_superblock", True)
    print(f"has_backup_superblock: expected {IS_CONTROL}, actual {has_backup}")
    return int(has_backup != IS_CONTROL)


if __name__ == "__main__":
    exit_with_verdict(main)
