"""A second repair keeps the renames made after one that ran out of space.

The script follows the advice of the first repair: "mount the volume, free some space and repair it
again". In between, users rename directories and move files into a private directory. The second
repair merges the abandoned buckets of the first one, so old names return and new ones are removed.
--control leaves enough free inodes for the first repair.
"""

import contextlib
import os
import shutil
import subprocess
import sys

from disk_image import Layout
from fault_cluster import (
    BINARY,
    MIB,
    Cluster,
    exit_with_verdict,
    run_rollfs,
)

IS_CONTROL = "--control" in sys.argv


def access_image(cluster: Cluster, offset: int, size: int, data: bytes = None) -> bytes:
    """Reads `size` bytes of the stopped stand-in's device, after writing `data` if it is given."""
    chunk, chunk_offset = divmod(offset, 4 * MIB)
    with open(f"{cluster.directory}/image/stripe-{chunk % 31:02}", "r+b") as stripe:
        if data:
            os.pwrite(stripe.fileno(), data, chunk // 31 * 4 * MIB + chunk_offset)
        return os.pread(stripe.fileno(), size, chunk // 31 * 4 * MIB + chunk_offset)


def repair_image(cluster: Cluster) -> subprocess.CompletedProcess[str]:
    server = subprocess.Popen(
        [
            BINARY,
            "disk",
            "serve",
            f"{cluster.directory}/image",
            "--size",
            "64M",
            "--listen",
            "127.0.0.1:0",
        ],
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        return run_rollfs(
            "fsck", server.stdout.readline().split()[-1], "--repair", check=False
        ).returncode
    finally:
        server.terminate()
        server.wait()


def list_paths(root: str) -> set[str]:
    return {
        f"{parent}/{name}"[len(root) :].rstrip("_")
        for parent, directories, files in os.walk(root)
        for name in directories + files
    }


def make_frame_name(index: int) -> str:
    return f"frame-{index}".ljust(100, "_")


def run_scenario() -> int:
    with Cluster(1, "64M", ["--disk-latency", "0us"]) as cluster:
        root = cluster.get_path(0)
        for name, mode in [("shots", 0o755), ("filler", 0o755), ("private", 0o700)]:
            os.mkdir(f"{root}/{name}", mode)
        for index in range(60):
            os.mkdir(f"{root}/shots/draft-{index}")
        for index in range(1000):
            os.mknod(f"{root}/shots/{make_frame_name(index)}")
        os.mknod(f"{root}/shots/damaged")
        damaged_inode = os.stat(f"{root}/shots/damaged").st_ino
        with contextlib.suppress(OSError):  # ENOSPC ends the loop.
            for index in range(100 if IS_CONTROL else 10000):
                os.mknod(f"{root}/filler/{index}")
        for index in range(20):
            os.unlink(f"{root}/filler/{index}")
        run_rollfs("cluster", "down", cluster.directory)
        access_image(cluster, Layout(cluster).get_record_offset(damaged_inode) + 80, 8, b"damaged!")
        first_status = repair_image(cluster)

        run_rollfs("cluster", "up", cluster.directory, "--nodes", 1)
        shutil.rmtree(f"{root}/filler")
        for index in range(60):
            os.rename(f"{root}/shots/draft-{index}", f"{root}/shots/final-{index}")
            os.rename(f"{root}/shots/{make_frame_name(index)}", f"{root}/private/{index}")
        expected = list_paths(root) - {"/shots/damaged"}
        run_rollfs("cluster", "down", cluster.directory)
        second_status = repair_image(cluster)
        run_rollfs("cluster", "up", cluster.directory, "--nodes", 1)
        actual = list_paths(root)

    missing, extra = sorted(expected - actual), sorted(actual - expected)
    print(
        f"repair statuses: {first_status}, {second_status}; missing: {missing[:2]}; extra: "
        f"{extra[:1] + extra[-1:]}"
    )
    print(
        "expected 0 missing and 0 extra paths, "
        f"actual {len(missing)} missing and {len(extra)} extra"
    )
    return 1 if missing or extra else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
