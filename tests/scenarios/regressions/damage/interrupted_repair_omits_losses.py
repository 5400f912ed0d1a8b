"""`fsck --repair` names a file before it drops a part of it.

The repair prints its `repair:` lines only when it ends. If it is interrupted after it has rewritten
an inode with a damaged extent node, the second run finds the file intact. The operator restores the
files that the output names (docs/operations.md), so this one stays without its data.
--control lets the first repair finish.
"""

import contextlib
import os
import signal
import struct
import subprocess
import sys
import time

from disk_image import Layout
from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, read_file, run_rollfs

IS_CONTROL = "--control" in sys.argv
ROOT_OFFSET = 180  # Of the root extent node in an inode's sector, in disk format 2.


def access_image(cluster: Cluster, offset: int, size: int, data: bytes = None) -> bytes:
    """Reads `size` bytes of the stopped stand-in's device, after writing `data` if it is given."""
    chunk, chunk_offset = divmod(offset, 4 * MIB)
    with open(f"{cluster.directory}/image/stripe-{chunk % 31:02}", "r+b") as stripe:
        if data:
            os.pwrite(stripe.fileno(), data, chunk // 31 * 4 * MIB + chunk_offset)
        return os.pread(stripe.fileno(), size, chunk // 31 * 4 * MIB + chunk_offset)


def repair_twice(cluster: Cluster, url: str, inode_offset: int) -> str:
    """Returns the output of both runs. SIGINT ends the first once it has rewritten the inode."""
    damaged_inode = access_image(cluster, inode_offset, 512)
    first = subprocess.Popen(
        [BINARY, "fsck", url, "--repair"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    while first.poll() is None and access_image(cluster, inode_offset, 512) == damaged_inode:
        time.sleep(0.01)
    if not IS_CONTROL:
        time.sleep(0.2)
        first.send_signal(signal.SIGINT)
    first_output = first.communicate(timeout=100)[0]
    second = run_rollfs("fsck", url, "--repair")
    print(f"first repair: status {first.returncode}; second repair:\n{second.stdout}", end="")
    return first_output + second.stdout + second.stderr


def run_scenario() -> int:
    with Cluster(1) as cluster:
        path = cluster.get_path(0, "cache.vdb")
        with open(path, "wb", buffering=0) as file:
            for index in range(60):  # More extents than the 18 that fit the inode.
                os.pwrite(file.fileno(), b"d" * 4096, index * 8192)
            os.fsync(file.fileno())
        expected, inode_number = read_file(path), os.stat(path).st_ino
        run_rollfs("cluster", "down", cluster.directory)

        inode_offset = Layout(cluster).get_record_offset(inode_number)
        level, _, _, _, child_block = struct.unpack(
            "<HHQIQ", access_image(cluster, inode_offset + ROOT_OFFSET, 24)
        )
        assert level == 1, f"the root extent node has level={level}, expected 1"
        access_image(cluster, child_block * 4096 + 100, 8, b"damaged!")
        server = subprocess.Popen(
            [
                BINARY,
                "disk",
                "serve",
                f"{cluster.directory}/image",
                "--size",
                "1G",
                "--listen",
                "127.0.0.1:0",
                "--latency",
                "50ms",
            ],
            stdout=subprocess.PIPE,
            text=True,
        )
        try:
            output = repair_twice(cluster, server.stdout.readline().split()[-1], inode_offset)
        finally:
            server.terminate()
            server.wait()
        run_rollfs("cluster", "up", cluster.directory, "--nodes", 1)
        lost_byte_count = expected.count(b"d")
        with contextlib.suppress(OSError):
            lost_byte_count -= read_file(path).count(b"d")

    is_reported = "cache.vdb" in output
    print(
        f"expected 0 lost bytes or output that names the file, "
        f"actual {lost_byte_count} bytes, is_reported={is_reported}"
    )
    return 0 if lost_byte_count == 0 or is_reported else 1


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
