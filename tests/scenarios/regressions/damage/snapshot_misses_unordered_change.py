"""A snapshot returns another file's data if its blocks change before the heartbeats do.

Here a copy onto its device omits the start. A member whose path returns can do the same until its
next heartbeat.
"""

import contextlib
import os
from collections.abc import Sequence

from disk_image import CHUNK_SIZE, copy_chunks, mount_snapshot
from fault_cluster import MIB, Cluster, exit_with_verdict, write_file


def run_scenario(arguments: Sequence[object] = ()) -> int:
    with Cluster(1, "64M", arguments) as production, Cluster(1, "64M") as backup:
        backup.control_node(0, "stop")
        write_file(production.get_path(0, "public"), b"p" * 24 * MIB)
        production.control_node(0, "pause")
        copy_chunks(production, backup, 0, 64 * MIB)
        production.control_node(0, "resume")
        with mount_snapshot(backup) as mountpoint, open(f"{mountpoint}/public", "rb") as file:
            file.read(1)  # Caches the extents.
            os.truncate(production.get_path(0, "public"), 0)
            write_file(production.get_path(0, "secret"), b"s" * 24 * MIB)
            copy_chunks(production, backup, CHUNK_SIZE, 64 * MIB)
            wrong_count = 0
            with contextlib.suppress(OSError):
                wrong_count = file.read().count(b"s")
    print(f"expected 0 bytes of the other file or an error, actual {wrong_count}")
    return int(wrong_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
