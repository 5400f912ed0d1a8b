"""`fsck --repair` never silently replaces a damaged inode with an old version from a log.

Node 0 writes a file. Node 1 later rewrites it, fsyncs it and unmounts. After an outage the inode is
damaged. The repair applies node 0's checkpointed log entry, exits with 0 and does not name the
file, which now has its old size and the blocks of a deleted file. --control unmounts node 0 instead
of killing it, so that its log is closed.
"""

import os
import subprocess
import sys
import time

from disk_image import Layout
from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv
OLD_CONTENT, NEW_CONTENT, OTHER_CONTENT = (
    b"version1" * 8192,
    b"version2" * 16384,
    b"deleted!" * 8192,
)


def access_image(cluster: Cluster, offset: int, size: int, data: bytes = None) -> bytes:
    """Reads `size` bytes of the stopped stand-in's device, after writing `data` if it is given."""
    chunk, chunk_offset = divmod(offset, 4 * MIB)
    with open(f"{cluster.directory}/image/stripe-{chunk % 31:02}", "r+b") as stripe:
        if data:
            os.pwrite(stripe.fileno(), data, chunk // 31 * 4 * MIB + chunk_offset)
        return os.pread(stripe.fileno(), size, chunk // 31 * 4 * MIB + chunk_offset)


def repair_image(cluster: Cluster) -> subprocess.CompletedProcess[str]:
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
        ],
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        return run_rollfs("fsck", server.stdout.readline().split()[-1], "--repair").stdout
    finally:
        server.terminate()
        server.wait()


def run_scenario() -> int:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(0, "scene.usd"), OLD_CONTENT)
        inode_number = os.stat(cluster.get_path(0, "scene.usd")).st_ino
        time.sleep(3)  # Node 0 checkpoints its log after 1 s.
        write_file(cluster.get_path(1, "scene.usd"), NEW_CONTENT)
        other_paths = [cluster.get_path(1, f"other-{index}") for index in range(100)]
        for path in other_paths:
            write_file(path, OTHER_CONTENT)
        for path in other_paths:
            os.unlink(path)
        cluster.control_node(1, "stop")
        cluster.control_node(0, "stop" if IS_CONTROL else "kill")
        run_rollfs("cluster", "down", cluster.directory)

        offset = Layout(cluster).get_record_offset(inode_number) + 80
        access_image(cluster, offset, 1, bytes([access_image(cluster, offset, 1)[0] ^ 1]))
        report = repair_image(cluster)
        print(report, end="")
        run_rollfs("cluster", "up", cluster.directory, "--nodes", 2)
        path = cluster.get_path(0, "scene.usd")
        content = read_file(path) if os.path.exists(path) else None

    is_reported = any(
        line.startswith("repair:") and "scene.usd" in line for line in report.splitlines()
    )
    actual = "no file" if content is None else f"{len(content)} bytes of {content[:8]}"
    print(
        f"expected {len(NEW_CONTENT)} bytes of {NEW_CONTENT[:8]} or a repair line that names the "
        "file, "
        f"actual {actual}, is_reported={is_reported}"
    )
    return 0 if content == NEW_CONTENT or is_reported else 1


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
