"""`fsck --repair` accepts a volume whose node has crashed during `enable-acls`.
--control kills the node after both superblocks are written.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time

from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, read_file, run_rollfs

IS_CONTROL = "--control" in sys.argv


def kill_nodes(process_groups: list[int], descriptors: list[int]) -> None:
    """Leaves the device in the state of a copy of the mounted volume."""
    for process_group in process_groups:
        os.killpg(process_group, signal.SIGKILL)
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    time.sleep(1)


def get_disk_url(cluster: Cluster) -> str:
    return str(read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode())


def access_image(cluster: Cluster, offset: int, size: int, data: bytes = b"") -> bytes:
    """Reads `size` bytes of the stand-in's device, after writing `data`."""
    chunk, chunk_offset = divmod(offset, 4 * MIB)
    stripe_offset = chunk // 31 * 4 * MIB + chunk_offset
    with open(f"{cluster.directory}/image/stripe-{chunk % 31:02}", "r+b") as stripe:
        os.pwrite(stripe.fileno(), data, stripe_offset)
        return os.pread(stripe.fileno(), size, stripe_offset)


def run_scenario() -> int:
    with Cluster(1, "64M", ["--disk-latency", "100ms"]) as cluster:
        process_group = os.getpgid(cluster.wait_until_healthy()[0]["pid"])
        primary_superblock = access_image(cluster, 0, 4096)
        flags_offset = 16 if IS_CONTROL else 2 * MIB - 4096 + 16
        command = subprocess.Popen(
            [BINARY, "enable-acls", cluster.get_path(0)], stderr=subprocess.DEVNULL
        )
        deadline = time.monotonic() + 30
        while not access_image(cluster, flags_offset, 1)[0] & 8:
            assert time.monotonic() < deadline, "enable-acls did not write the superblock"
        kill_nodes([process_group], [])
        command.wait()
        if not IS_CONTROL:  # The node may have issued its second write before the kill.
            access_image(cluster, 0, 0, primary_superblock)
        result = run_rollfs("fsck", get_disk_url(cluster), "--repair", check=False)
    print(f"expected repair status 0, actual {result.returncode} {result.stderr[-160:].strip()}")
    return 1 if result.returncode else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
