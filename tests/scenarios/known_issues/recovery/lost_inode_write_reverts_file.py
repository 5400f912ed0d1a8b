"""After the disk has dropped one acknowledged write of an inode, a read is current or gives EIO.

A node appends to a file, calls fsync and unmounts. A proxy drops the first write of the inode to
its home, so a read-back would show the old version. --control drops nothing.
"""

import contextlib
import errno
import os
import socket
import struct
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from urllib.parse import urlsplit

from disk_image import SECTOR_SIZE, access_image, get_disk_url
from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

INODE_TYPE, OLD_DATA, NEW_DATA = 8, b"a" * 4096, b"b" * 4096


class LossyDisk:
    """A proxy that acknowledges the first write of a sector that `must_drop`, and does not store it."""

    def __init__(self, cluster: Cluster, must_drop: Callable[[bytes], bool]) -> None:
        self.cluster, self.must_drop, self.drop_count = cluster, must_drop, 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        address = urlsplit(get_disk_url(self.cluster))
        while True:
            node = self.listener.accept()[0]
            disk = socket.create_connection((address.hostname, address.port))
            for source, target in ((node, disk), (disk, node)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                arguments = (source, target, source is node)
                threading.Thread(target=self.forward_frames, args=arguments, daemon=True).start()

    def filter_request(self, frame: bytearray) -> None:
        opcode, offset, size = struct.unpack_from("<8xBQQ", frame)
        if opcode not in (2, 3) or len(frame) != 25 + size or "--control" in sys.argv:
            return
        for position in range(0, size, SECTOR_SIZE):
            span = slice(25 + position, 25 + position + SECTOR_SIZE)
            is_home_write = int.from_bytes(frame[span][16:24], "little") == offset + position
            if is_home_write and not self.drop_count and self.must_drop(bytes(frame[span])):
                frame[span] = access_image(self.cluster, offset + position, SECTOR_SIZE)
                self.drop_count += 1

    def forward_frames(
        self, source: socket.socket, target: socket.socket, is_request: bool
    ) -> None:
        with contextlib.suppress(OSError), source.makefile("rb") as stream:
            while prefix := stream.read(4):
                frame = bytearray(stream.read(int.from_bytes(prefix, "little")))
                if is_request and len(frame) > SECTOR_SIZE:
                    self.filter_request(frame)
                target.sendall(prefix + frame)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    @contextlib.contextmanager
    def mount(self) -> Iterator[str]:
        mountpoint = f"{self.cluster.directory}/proxied"
        os.makedirs(mountpoint, exist_ok=True)
        url = f"tcp://127.0.0.1:{self.listener.getsockname()[1]}"
        command = [BINARY, "mount", url, mountpoint, "--foreground"]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, start_new_session=True
        ) as self.daemon:
            try:
                assert b"mounted" in self.daemon.stdout.readline(), "the mount failed"
                yield mountpoint
            finally:
                self.daemon.terminate()
        subprocess.run(["umount", "--lazy", mountpoint], stderr=subprocess.DEVNULL)


def is_extended_inode(sector: bytes) -> bool:
    return sector[4] == INODE_TYPE and int.from_bytes(sector[60:68], "little") == 8192


def main() -> int:
    with Cluster(1, "128M") as cluster:
        write_file(cluster.get_path(0, "ledger"), OLD_DATA)
        cluster.control_node(0, "stop")
        disk = LossyDisk(cluster, is_extended_inode)
        with disk.mount() as mountpoint:
            write_file(f"{mountpoint}/ledger", NEW_DATA, "ab")
        if disk.drop_count != int("--control" not in sys.argv):
            return 2
        cluster.control_node(0, "start")
        try:
            actual = len(read_file(cluster.get_path(0, "ledger")))
        except OSError as error:
            actual = errno.errorcode[error.errno]
        scrub = run_rollfs("scrub", "start", cluster.get_path(0), "--wait", check=False)
    print(f"exit status of scrub={scrub.returncode}, of fsck={cluster.fsck_result.returncode}")
    print(f"bytes read after the fsync: expected=8192 or EIO actual={actual}")
    return int(actual not in (8192, "EIO"))


if __name__ == "__main__":
    exit_with_verdict(main)
