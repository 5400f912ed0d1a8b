"""Clean mounts and unmounts under many node names make a volume permanently unmountable.

The view keeps every node name that has ever joined. Once it is full, even a registered name is
refused. `node forget` needs a mount, and `fsck --repair` finds nothing to do, so no command can
reach the files again. Names of 255 bytes shorten the run. The control reuses a few names.
"""

import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import (
    BINARY,
    Cluster,
    exit_with_verdict,
    read_file,
    run_rollfs,
    write_file,
)

WORKER_COUNT, MOUNTS_PER_WORKER, MAX_FINAL_MOUNT_COUNT = 16, 125, 100
IS_CONTROL = "--control" in sys.argv


def cycle_mounts(cluster: Cluster, url: str, worker: int, mount_count: int) -> int:
    """Mounts and unmounts until one mount is refused. Returns the number of successful mounts."""
    mountpoint = f"{cluster.directory}/transient-{worker}"
    os.mkdir(mountpoint)
    for index in range(mount_count):
        name = f"{worker}-{0 if IS_CONTROL else index}-".ljust(255, "x")
        process = subprocess.Popen(
            [BINARY, "mount", url, mountpoint, "--foreground", "-o", f"name={name},master=never"],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        is_mounted = bool(process.stdout.readline())
        process.terminate()
        process.communicate(timeout=90)
        if not is_mounted:
            return index
    return mount_count


def run_scenario(cluster: Cluster) -> tuple:
    write_file(cluster.get_path(0, "frame"), b"fsynced")
    url = re.search(r"tcp://\S+", read_file(f"{cluster.directory}/logs/disk.log").decode())[0]
    with ThreadPoolExecutor(WORKER_COUNT) as pool:
        mount_count = sum(
            pool.map(
                lambda worker: cycle_mounts(cluster, url, worker, MOUNTS_PER_WORKER),
                range(WORKER_COUNT),
            )
        )
    cluster.control_node(0, "stop")
    mount_count += cycle_mounts(cluster, url, WORKER_COUNT, MAX_FINAL_MOUNT_COUNT)
    result = cluster.control_node(0, "start", check=False)
    if result.returncode:
        repair = run_rollfs("fsck", url, "--repair", check=False)
        print(f"fsck --repair exited with {repair.returncode}: {repair.stdout.splitlines()[:1]}")
        result = cluster.control_node(0, "start", check=False)
    if result.returncode:
        return mount_count, result.stderr.strip().splitlines()[-1].strip()
    return mount_count, read_file(cluster.get_path(0, "frame"))


def main() -> int:
    try:
        with Cluster(1, "8G", ("--disk-latency", "0us")) as cluster:
            mount_count, actual = run_scenario(cluster)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    print(f"first node after {mount_count} other mounts: expected b'fsynced', actual {actual!r}")
    return int(actual != b"fsynced")


if __name__ == "__main__":
    exit_with_verdict(main)
