"""The set-up of scenarios that need fragmented free space."""

import contextlib
import os
from collections.abc import Iterator

from fault_cluster import KIB, Cluster
from releases import convert_offline

NODE_COUNT = 2


@contextlib.contextmanager
def start_fragmented_cluster(append_count: int) -> Iterator[Cluster]:
    """Gives the files "removed" and "kept" alternating blocks."""
    # The deferred commits of release 1.2.0 only shorten the set-up.
    arguments = ["--binary", os.environ["ROLLFS_1_2_0_BINARY"], "-o", "writeback"]
    with Cluster(NODE_COUNT, "100G", arguments) as cluster:
        with (
            open(cluster.get_path(0, "removed"), "wb", buffering=0) as removed,
            open(cluster.get_path(0, "kept"), "wb", buffering=0) as kept,
        ):
            for _ in range(append_count):
                removed.write(b"r" * 4 * KIB)
                kept.write(b"k" * 4 * KIB)
            os.fsync(kept.fileno())
        convert_offline(cluster)
        yield cluster
