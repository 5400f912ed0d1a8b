"""A snapshot mount shows the new state after its device was mounted for writing.

docs/administration.md says that it "stops serving until that ends, and then shows the new state".
It notices the change only in a disk read, and a cached tree needs none. The first uncached read
fails. --control mounts the snapshot after the writer has unmounted.
"""

import errno
import os
import subprocess
import sys
import time

from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv
SETTLE_TIME = 40


def change_volume(cluster: Cluster) -> None:
    cluster.control_node(0, "start")
    write_file(cluster.get_path(0, "scene"), b"new")
    write_file(cluster.get_path(0, "added"), b"new")
    cluster.control_node(0, "stop")


def read_state(mountpoint: str) -> tuple:
    return sorted(os.listdir(mountpoint)), read_file(f"{mountpoint}/scene")


def run_scenario() -> int:
    with Cluster(1) as cluster:
        write_file(cluster.get_path(0, "scene"), b"old")
        write_file(cluster.get_path(0, "uncached"), b"u" * 4 * MIB)
        cluster.control_node(0, "stop")
        if IS_CONTROL:
            change_volume(cluster)
        url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
        mountpoint = f"{cluster.directory}/snapshot"
        os.mkdir(mountpoint)
        daemon = subprocess.Popen(
            [BINARY, "mount", url, mountpoint, "-o", "snapshot", "--foreground"],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        try:
            assert "mounted" in daemon.stdout.readline(), "the snapshot mount failed"
            read_state(mountpoint)
            time.sleep(8)  # A node reads the superblock once more, 5 s after its mount.
            if not IS_CONTROL:
                change_volume(cluster)
            time.sleep(SETTLE_TIME)
            actual = read_state(mountpoint)
            try:
                uncached_result = len(read_file(f"{mountpoint}/uncached"))
            except OSError as error:
                uncached_result = errno.errorcode[error.errno]
        finally:
            daemon.terminate()
            daemon.wait(100)
    expected = (["added", "scene", "uncached"], b"new", 4 * MIB)
    print(
        f"expected {expected} {SETTLE_TIME} s after the writer's unmount, "
        f"actual {(*actual, uncached_result)}"
    )
    return 0 if (*actual, uncached_result) == expected else 1


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
