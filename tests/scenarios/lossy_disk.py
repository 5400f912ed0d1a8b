"""A proxy of the disk that drops one write, unless the scenario runs with --control."""

import contextlib
import os
import socket
import struct
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from urllib.parse import urlsplit

from disk_image import SECTOR_SIZE, access_image, get_disk_url
from fault_cluster import BINARY, Cluster


class LossyDisk:
    """Acknowledges the first write of a sector that `must_drop`, and does not store it."""

    def __init__(
        self,
        cluster: Cluster,
        must_drop: Callable[[bytes], bool],
        includes_spare_space: bool = False,
    ) -> None:
        self.includes_spare_space = includes_spare_space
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
            is_eligible = is_home_write or self.includes_spare_space
            if is_eligible and not self.drop_count and self.must_drop(bytes(frame[span])):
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
