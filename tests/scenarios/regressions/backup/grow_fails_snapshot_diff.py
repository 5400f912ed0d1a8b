"""`snapshot diff` succeeds while the volume grows and jobs use the new space.

A slow disk and a deep tree make the diff last. Meanwhile a volume without free inodes grows,
and a job changes a file in each directory. --control grows the volume before the diff starts.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs, write_file

DEPTH = 100


def grow_volume(cluster: Cluster) -> None:
    cluster.inject_fault("grow-disk", "--size", "4G")
    run_rollfs("grow", cluster.get_path(0))


def create_empty_files(directory: str) -> None:
    try:
        os.mkdir(directory)
        for index in range(100_000):
            os.mknod(f"{directory}/{index}")
    except OSError:
        pass


def main() -> int:
    is_control = "--control" in sys.argv
    with Cluster(1, "64M", ["--disk-latency", "0s"]) as cluster, ThreadPoolExecutor(16) as executor:
        mountpoint = cluster.get_path(0)
        run_rollfs("snapshot", "create", mountpoint, "old")
        directories = [mountpoint + "/d" * depth for depth in range(1, DEPTH + 1)]
        os.makedirs(directories[-1])
        run_rollfs("snapshot", "create", mountpoint, "new")
        list(executor.map(create_empty_files, [f"{mountpoint}/{index}" for index in range(4)]))
        if is_control:
            grow_volume(cluster)
        cluster.inject_fault("slow-disk", "--latency", "30ms")
        diff = subprocess.Popen(
            [BINARY, "snapshot", "diff", mountpoint, "old", "new"],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        time.sleep(3)
        if not is_control:
            grow_volume(cluster)
        list(executor.map(lambda path: write_file(f"{path}/file", b""), reversed(directories)))
        output, errors = diff.communicate(timeout=300)
    print(f"the diff exited with {diff.returncode}: {errors}", end="" if errors else "\n")
    line_count = len(output.splitlines())
    print(f"lines: expected={DEPTH + 1} actual={line_count}")
    return int(diff.returncode != 0 or line_count != DEPTH + 1)


if __name__ == "__main__":
    exit_with_verdict(main)
