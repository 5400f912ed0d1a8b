"""A snapshot of an unmounted volume notices that its device is reverted to an earlier copy.
--control restarts the production node between the two copies, which changes both view records.
"""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Iterator

from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv
CHUNK_SIZE = 4 * MIB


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


def copy_chunks(source: Cluster, target: Cluster, start: int, end: int) -> None:
    for offset in range(start, end, CHUNK_SIZE):
        chunk = access_image(source, offset, CHUNK_SIZE)
        access_image(target, offset, 0, chunk.ljust(CHUNK_SIZE, b"\0"))


def main() -> int:
    with Cluster(1, "64M") as production, Cluster(1, "64M") as backup:
        backup.control_node(0, "stop")
        write_file(production.get_path(0, "secret"), b"s" * 24 * MIB)
        run_rollfs("freeze", production.get_path(0), "--timeout", "300s")
        offsets = range(0, 64 * MIB, CHUNK_SIZE)
        earlier_copy = [access_image(production, offset, CHUNK_SIZE) for offset in offsets]
        run_rollfs("thaw", production.get_path(0))
        os.unlink(production.get_path(0, "secret"))
        if IS_CONTROL:
            production.control_node(0, "stop")
            production.control_node(0, "start")
        while production.wait_until_healthy()[0]["orphan_count"]:
            time.sleep(0.1)
        write_file(production.get_path(0, "public"), b"p" * 24 * MIB)
        production.control_node(0, "stop")
        copy_chunks(production, backup, 0, 64 * MIB)
        with mount_snapshot(backup) as mountpoint:
            with open(f"{mountpoint}/public", "rb") as file:
                file.read(1)  # Caches the extents.
            for offset, chunk in zip(offsets, earlier_copy, strict=True):
                access_image(backup, offset, 0, chunk.ljust(CHUNK_SIZE, b"\0"))
            time.sleep(10)
            wrong_size = 0
            with contextlib.suppress(OSError):
                wrong_size = read_file(f"{mountpoint}/public").count(b"s")
    print(f"expected 0 bytes of 'secret' in 'public', actual {wrong_size}")
    return 1 if wrong_size else 0


if __name__ == "__main__":
    exit_with_verdict(main)
