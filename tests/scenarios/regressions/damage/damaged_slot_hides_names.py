"""With a damaged slot table, no snapshot or plain mount reports a durable name as absent.
--control omits the damage.
"""

import contextlib
import errno
import os
import signal
import struct
import subprocess
import sys
import time
from collections.abc import Iterator

from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, read_file

IS_CONTROL = "--control" in sys.argv


def kill_nodes(process_groups: list[int], descriptors: list[int]) -> None:
    """Leaves the device in the state of a copy of the mounted volume."""
    for process_group in process_groups:
        os.killpg(process_group, signal.SIGKILL)
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    time.sleep(1)


def create_file(cluster: Cluster, node: int, name: str) -> int:
    return os.open(cluster.get_path(node, f"work/{name}"), os.O_RDWR | os.O_CREAT | os.O_EXCL)


def create_scratch_files(cluster: Cluster) -> None:
    """Shares `work`, and makes each node keep the name of its next file there pending."""
    for index in range(200):
        descriptor = create_file(cluster, index % 2, f"scratch-{index}")
        os.unlink(cluster.get_path(index % 2, f"work/scratch-{index}"))
        os.close(descriptor)


def get_disk_url(cluster: Cluster) -> str:
    return str(read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode())


@contextlib.contextmanager
def mount_snapshot(cluster: Cluster) -> Iterator[str]:
    mountpoint = f"{cluster.directory}/snapshot"
    os.makedirs(mountpoint, exist_ok=True)
    daemon = subprocess.Popen(
        [BINARY, "mount", get_disk_url(cluster), mountpoint, "-o", "snapshot", "--foreground"],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        assert daemon.stdout and "mounted" in daemon.stdout.readline(), "the snapshot mount failed"
        yield mountpoint
    finally:
        daemon.terminate()
        daemon.wait(100)


def access_image(cluster: Cluster, offset: int, size: int, data: bytes = b"") -> bytes:
    """Reads `size` bytes of the stand-in's device, after writing `data`."""
    chunk, chunk_offset = divmod(offset, 4 * MIB)
    stripe_offset = chunk // 31 * 4 * MIB + chunk_offset
    with open(f"{cluster.directory}/image/stripe-{chunk % 31:02}", "r+b") as stripe:
        os.pwrite(stripe.fileno(), data, stripe_offset)
        return os.pread(stripe.fileno(), size, stripe_offset)


def is_reported_absent(directory: str, name: str) -> bool:
    try:
        os.stat(f"{directory}/{name}")
        return name not in os.listdir(directory)
    except OSError as error:
        return error.errno != errno.EIO


def run_scenario() -> int:
    with Cluster(2) as cluster:
        statuses = cluster.wait_until_healthy()
        node = 0 if statuses[0]["node_id"] == 1 else 1  # The next mount uses slot 0.
        os.mkdir(cluster.get_path(0, "work"))
        create_scratch_files(cluster)
        time.sleep(3)  # A checkpoint writes the slot table home.
        create_scratch_files(cluster)
        descriptors = [create_file(cluster, node, "pending")]
        kill_nodes([os.getpgid(status["pid"]) for status in statuses], descriptors)
        if not IS_CONTROL:
            log_size, table_size = struct.unpack("<2Q", access_image(cluster, 104, 16))
            access_image(cluster, 2 * MIB + 2 * log_size + table_size + 80, 8, b"damaged!")
        with mount_snapshot(cluster) as mountpoint:
            actual = [is_reported_absent(f"{mountpoint}/work", "pending")]
        if cluster.control_node(0, "start", check=False).returncode == 0:
            actual.append(is_reported_absent(cluster.get_path(0, "work"), "pending"))
    print(f"expected the name or EIO; absent on the snapshot and the plain mount: {actual}")
    return 1 if any(actual) else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
