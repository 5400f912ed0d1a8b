"""A snapshot does not retain preallocated blocks that were never written.

They had no birth epoch, so every snapshot retained them, even one that was older than their file.
"""

import os
import time

from fault_cluster import (
    MIB,
    Cluster,
    exit_with_verdict,
    get_time,
    read_file,
    run_rollfs,
    write_file,
)

PREALLOCATED_SIZE = 100 * MIB
TOLERANCE = 16 * MIB
TIMEOUT = 30
DATA = b"x" * MIB


def get_free_size(root: str) -> int:
    status = os.statvfs(root)
    return status.f_bavail * status.f_frsize


def create_preallocated_file(path: str) -> None:
    write_file(path, DATA)
    with open(path, "r+b") as file:
        os.posix_fallocate(file.fileno(), 0, PREALLOCATED_SIZE)


def run_scenario() -> int:
    with Cluster(1) as cluster:
        root = cluster.get_path(0)
        min_free_size = get_free_size(root) - TOLERANCE
        create_preallocated_file(f"{root}/older")
        run_rollfs("snapshot", "create", root, "first")
        create_preallocated_file(f"{root}/newer")
        os.unlink(f"{root}/older")
        os.unlink(f"{root}/newer")
        deadline = get_time() + TIMEOUT
        while (free_size := get_free_size(root)) < min_free_size and get_time() < deadline:
            time.sleep(0.1)
        write_file(f"{root}/reuse", b"y" * 2 * PREALLOCATED_SIZE)
        is_intact = read_file(f"{root}/.snapshots/first/older") == DATA.ljust(
            PREALLOCATED_SIZE, b"\0"
        )
    fsck_status = cluster.fsck_result.returncode
    print(f"{free_size=} {min_free_size=} {is_intact=} {fsck_status=}")
    return int(free_size < min_free_size or not is_intact or fsck_status != 0)


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
