"""unlink succeeds on a volume whose every inode release 1.2.0 has used.

Node 1 holds 41,000 files open, and node 0 unlinks them. --control leaves inodes free.
"""

import multiprocessing
import os
import sys

from fault_cluster import Cluster, exit_with_verdict
from regressions.space.old_volume_unlink_gives_enospc import (
    DIRECTORY_COUNT,
    FILES_PER_DIRECTORY,
    create_files,
    hold_files,
    try_unlink,
)
from releases import convert_offline


def main() -> int:
    arguments = ["--binary", os.environ["ROLLFS_1_2_0_BINARY"]]
    arguments += ["--disk-latency", "0us", "--network-rtt", "0us"]
    with Cluster(2, "768M", arguments) as cluster, multiprocessing.Pool(4) as pool:
        indexes = range(DIRECTORY_COUNT)
        directories = [cluster.get_path(0, str(index)) for index in indexes]
        assert all(pool.map(create_files, directories, 1)), "the volume has too few inodes"
        fillers = (cluster.get_path(0, f"filler-{index}") for index in range(50))
        assert "--control" in sys.argv or not all(map(create_files, fillers)), "inodes are left"
        convert_offline(cluster)
        barrier = multiprocessing.Barrier(DIRECTORY_COUNT + 1)
        holders = [
            multiprocessing.Process(
                target=hold_files, args=(cluster.get_path(1, str(index)), barrier), daemon=True
            )
            for index in indexes
        ]
        for holder in holders:
            holder.start()
        barrier.wait(120)
        paths = [f"{name}/{index}" for index in range(FILES_PER_DIRECTORY) for name in directories]
        failure = next(filter(None, pool.imap_unordered(try_unlink, paths)), None)
        for holder in holders:
            holder.kill()
    print(f"error of {len(paths)} unlinks: expected=None actual={failure}")
    return int(failure is not None)


if __name__ == "__main__":
    exit_with_verdict(main)
