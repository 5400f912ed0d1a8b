"""The set-up of scenarios that need fragmented free space."""

import os

from fault_cluster import BINARY, KIB, Cluster, run_rollfs


def write_interleaved_files(cluster: Cluster, append_count: int) -> None:
    """Gives the files "removed" and "kept" alternating blocks, on node 0."""
    # The deferred commits of release 1.2.0 only shorten the set-up.
    upgrade_arguments = ("upgrade", "node", cluster.get_path(0), "--binary")
    run_rollfs(*upgrade_arguments, os.environ["ROLLFS_1_2_0_BINARY"])
    run_rollfs("tune", cluster.get_path(0), "-o", "writeback")
    with (
        open(cluster.get_path(0, "removed"), "wb", buffering=0) as removed,
        open(cluster.get_path(0, "kept"), "wb", buffering=0) as kept,
    ):
        for _ in range(append_count):
            removed.write(b"r" * 4 * KIB)
            kept.write(b"k" * 4 * KIB)
        os.fsync(kept.fileno())
    run_rollfs("tune", cluster.get_path(0), "-o", "nowriteback")
    run_rollfs(*upgrade_arguments, BINARY)
