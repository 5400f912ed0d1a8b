"""After a slow copy onto its device, a snapshot gives EIO, and a new mount has the new state.

The copy takes 15 s, and one read runs meanwhile. --control copies without a delay.
"""

import contextlib
import errno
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


def read_distinct_bytes(path: str) -> bytes:
    """Returns an empty value for an error, which is permitted during the copy."""
    try:
        return bytes(sorted(set(read_file(path))))
    except OSError:
        return b""


def main() -> int:
    with Cluster(1, "64M") as production, Cluster(1, "64M") as backup:
        backup.control_node(0, "stop")
        write_file(production.get_path(0, "public"), b"p" * 24 * MIB)
        time.sleep(2)
        run_rollfs("freeze", production.get_path(0), "--timeout", "300s")
        copy_chunks(production, backup, 0, 64 * MIB)
        run_rollfs("thaw", production.get_path(0))
        with mount_snapshot(backup) as mountpoint:
            os.unlink(production.get_path(0, "public"))
            while production.wait_until_healthy()[0]["orphan_count"]:
                time.sleep(0.1)
            write_file(production.get_path(0, "secret"), b"s" * 24 * MIB)
            time.sleep(2)  # The node checkpoints its log after 1 s.
            run_rollfs("freeze", production.get_path(0), "--timeout", "300s")
            copy_chunks(production, backup, 0, 16 * MIB)
            if not IS_CONTROL:
                time.sleep(15)
                subprocess.run(["timeout", "5", "head", "-c", "1", f"{mountpoint}/public"])
            copy_chunks(production, backup, 16 * MIB, 64 * MIB)
            run_rollfs("thaw", production.get_path(0))
            time.sleep(12)
            content = read_distinct_bytes(f"{mountpoint}/public")
            error_code = 0
            try:
                os.listdir(mountpoint)
            except OSError as error:
                error_code = error.errno or 0
        with mount_snapshot(backup) as mountpoint:
            names = os.listdir(mountpoint)
            actual = (content, error_code, names, read_distinct_bytes(f"{mountpoint}/secret"))
    expected = (b"", errno.EIO, ["secret"], b"s")
    print(f"expected (old bytes, listing error, new names, new bytes) {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
