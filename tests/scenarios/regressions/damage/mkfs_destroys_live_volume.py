"""`mkfs --force` destroys a volume that live nodes use if it cannot accept the superblock.

The check for live nodes runs only if the primary superblock is readable. Here it has one flipped
bit, which the mounted nodes do not notice, and which `fsck --repair` would correct from the backup.
--control leaves the superblock intact.
"""

import os
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario() -> int:
    with Cluster(2) as cluster:
        url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
        if not IS_CONTROL:
            with open(f"{cluster.directory}/image/stripe-00", "r+b") as stripe:
                os.pwrite(stripe.fileno(), b"\1", 300)  # A reserved byte of the superblock.
        write_file(cluster.get_path(0, "frame.exr"), b"pixels")
        assert read_file(cluster.get_path(1, "frame.exr")) == b"pixels"
        result = run_rollfs("mkfs", url, "--force", check=False)
        for node in range(2):
            cluster.control_node(node, "kill")
    print(
        f"expected a refusal beside 2 serving nodes, actual status {result.returncode}: "
        f"{(result.stdout + result.stderr).strip()}"
    )
    return 0 if result.returncode else 1


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
