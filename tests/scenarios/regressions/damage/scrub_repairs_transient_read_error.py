"""`scrub --repair` changes nothing on an undamaged volume whose disk fails for a few seconds.

A proxy answers all commands for two blocks with EIO, which is no medium error, during the first
OUTAGE_DURATION seconds of a scrub. A write would be repeated for 10 s. The blocks hold the names of
a directory and the extended attributes of a file, and are never changed. --control omits the
errors.
"""

import contextlib
import errno
import os
import socket
import struct
import subprocess
import sys
import threading
import time
from urllib.parse import urlsplit

from disk_image import BLOCK_SIZE, CHUNK_SIZE, access_image, get_disk_url
from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, get_time, run_rollfs, write_file

OUTAGE_DURATION = 5
NAMES = [f"frame-{index:04}.exr" for index in range(40)]
ATTRIBUTE = b"approved by the supervisor"


class DiskProxy:
    def __init__(self, disk_url: str, failing_offsets: list[int]) -> None:
        self.address, self.failing_offsets, self.outage_end = (
            urlsplit(disk_url),
            failing_offsets,
            0.0,
        )
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"tcp://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            node, lock = self.listener.accept()[0], threading.Lock()
            disk = socket.create_connection((self.address.hostname, self.address.port))
            for source, target in ((node, disk), (disk, node)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                arguments = (source, target, source is node, lock)
                threading.Thread(target=self.forward_frames, args=arguments, daemon=True).start()

    def is_failing(self, request: bytes) -> bool:
        opcode, offset, size = struct.unpack_from("<8xBQQ", request)
        is_overlapping = any(offset <= block < offset + size for block in self.failing_offsets)
        return opcode <= 3 and is_overlapping and get_time() < self.outage_end

    def forward_frames(
        self, source: socket.socket, target: socket.socket, is_request: bool, lock: threading.Lock
    ) -> None:
        with contextlib.suppress(OSError), source.makefile("rb") as stream:
            while prefix := stream.read(4):
                frame, receiver = stream.read(int.from_bytes(prefix, "little")), target
                if is_request and self.is_failing(frame):
                    frame, receiver = frame[:8] + struct.pack("<I", errno.EIO) + b"outage", source
                with lock:
                    receiver.sendall(struct.pack("<I", len(frame)) + frame)
            target.shutdown(socket.SHUT_RDWR)


def find_blocks(cluster: Cluster, content: bytes) -> list[int]:
    blocks = []
    for start in range(0, 128 * MIB, CHUNK_SIZE):
        chunk = access_image(cluster, start, CHUNK_SIZE)
        for position in range(0, CHUNK_SIZE, BLOCK_SIZE):
            # The types of a bucket block and of a block of extended attributes.
            if (
                chunk[position + 4] in (13, 14)
                and content in chunk[position : position + BLOCK_SIZE]
            ):
                blocks.append(start + position)
    return blocks


def main() -> int:
    with Cluster(1, "128M") as cluster:
        os.mkdir(cluster.get_path(0, "shot"))
        for name in NAMES:
            write_file(cluster.get_path(0, f"shot/{name}"), b"pixels")
        write_file(cluster.get_path(0, "final"), b"pixels")
        os.setxattr(cluster.get_path(0, "final"), "user.review", ATTRIBUTE)
        cluster.control_node(0, "stop")
        blocks = find_blocks(cluster, NAMES[-1].encode()) + find_blocks(cluster, ATTRIBUTE)
        proxy, mountpoint = DiskProxy(get_disk_url(cluster), blocks), f"{cluster.directory}/proxied"
        os.mkdir(mountpoint)
        command = [BINARY, "mount", proxy.url, mountpoint, "--foreground"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as daemon:
            try:
                if (
                    not daemon.stdout
                    or "mounted" not in daemon.stdout.readline()
                    or len(blocks) < 2
                ):
                    return 2
                proxy.outage_end = 0 if "--control" in sys.argv else get_time() + OUTAGE_DURATION
                scrub = run_rollfs("scrub", "start", mountpoint, "--repair", "--wait", check=False)
                print(f"scrub exited with {scrub.returncode}: {scrub.stdout}", end="")
                time.sleep(max(0, proxy.outage_end - get_time()))
            finally:
                daemon.terminate()
        cluster.control_node(0, "start")
        actual = {
            "name_count": len(set(NAMES) & set(os.listdir(cluster.get_path(0, "shot")))),
            "attributes": os.listxattr(cluster.get_path(0, "final")),
        }
    expected = {"name_count": len(NAMES), "attributes": ["user.review"]}
    print(f"after the outage: expected={expected} actual={actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
