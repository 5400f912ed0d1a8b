"""A snapshot mount stops serving when silent members resume writing to its device.

`-o snapshot` is given the original disk while the members have lost their path to it, so it sees no
heartbeat for 5 s. The members then continue without a new view, which is all that the snapshot
watches. --control omits the outage of the members' path, so the snapshot mount is refused.
"""

import os
import subprocess
import sys
import time

from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv
FILE_COUNT = 20


def make_content(label: str) -> bytes:
    return label.encode().ljust(16) * (MIB // 16)


def read_snapshot(cluster: Cluster, mountpoint: str) -> dict:
    """Returns the labels of foreign blocks in the snapshot. A failed read is correct."""
    for index in range(FILE_COUNT):
        os.stat(f"{mountpoint}/asset-{index}")
    cluster.inject_fault("heal")
    cluster.wait_until_healthy()
    for index in range(FILE_COUNT):
        write_file(cluster.get_path(0, f"asset-{index}"), make_content(f"asset-{index}"), "r+b")
        write_file(cluster.get_path(0, f"other-{index}"), make_content(f"other-{index}"))
    time.sleep(5)
    wrong_files = {}
    for index in range(FILE_COUNT):
        try:
            content = read_file(f"{mountpoint}/asset-{index}")
        except OSError:
            break
        if content != make_content(f"asset-{index}"):
            wrong_files[f"asset-{index}"] = {
                content[offset : offset + 16].strip() for offset in range(0, MIB, 4096)
            }
    return wrong_files


def run_scenario() -> int:
    with Cluster(2) as cluster:
        for index in range(FILE_COUNT):
            write_file(cluster.get_path(0, f"asset-{index}"), make_content(f"asset-{index}"))
        url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
        mountpoint = f"{cluster.directory}/snapshot"
        os.mkdir(mountpoint)
        if not IS_CONTROL:
            for node in range(2):
                cluster.control_node(node, "disconnect-disk")
        daemon = subprocess.Popen(
            [BINARY, "mount", url, mountpoint, "-o", "snapshot", "--foreground"],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        try:
            is_mounted = "mounted" in daemon.stdout.readline()
            wrong_files = read_snapshot(cluster, mountpoint) if is_mounted else {}
        finally:
            daemon.terminate()
            daemon.wait(100)
    print(f"is_mounted={is_mounted}, examples: {list(wrong_files.items())[:2]}")
    print(
        f"expected 0 of {FILE_COUNT} files with the data of another file, actual {len(wrong_files)}"
    )
    return 1 if wrong_files else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
