"""A crashed volume mounts while its former coordinator has mounted a restored copy.
--control mounts the restored copy with another `listen` port.
"""

import contextlib
import os
import signal
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs

IS_CONTROL = "--control" in sys.argv
CHUNK_SIZE = 4 * MIB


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
    with Cluster(2, "64M") as original, Cluster(1, "64M") as restored:
        statuses = original.wait_until_healthy()
        address = next(status["address"] for status in statuses if status["is_coordinator"])
        kill_nodes([os.getpgid(status["pid"]) for status in statuses], [])
        restored.control_node(0, "stop")
        for offset in range(0, 64 * MIB, CHUNK_SIZE):
            chunk = access_image(original, offset, CHUNK_SIZE)
            access_image(restored, offset, 0, chunk.ljust(CHUNK_SIZE, b"\0"))
        run_rollfs("fsck", get_disk_url(restored), "--repair")
        restored.control_node(0, "start", *([] if IS_CONTROL else ["-o", f"listen={address}"]))
        mount = original.control_node(1, "start", check=False)
    print(f"expected mount status 0, actual {mount.returncode} {mount.stderr.splitlines()[-1:]}")
    return 1 if mount.returncode else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
