"""A dead node's write of record 0 that the disk executes a few seconds late loses no snapshot.

A node dies during the first `snapshot create` of a volume, while a proxy holds its write of record
0. Node 0 then creates a snapshot. The held write reaches the image 3 s later. --control discards
it.
"""

import contextlib
import os
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from urllib.parse import urlsplit

from disk_image import CHECKPOINT_TIMEOUT, Layout, access_image, get_disk_url
from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs, write_file


class HoldingProxy:
    def __init__(self, disk_url: str, held_offset: int) -> None:
        self.address, self.held_offset, self.held_data = urlsplit(disk_url), held_offset, b""
        self.is_holding = threading.Event()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"tcp://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            node = self.listener.accept()[0]
            disk = socket.create_connection((self.address.hostname, self.address.port))
            for source, target in ((node, disk), (disk, node)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                arguments = (source, target, source is node)
                threading.Thread(target=self.forward_frames, args=arguments, daemon=True).start()

    def forward_frames(
        self, source: socket.socket, target: socket.socket, is_request: bool
    ) -> None:
        with contextlib.suppress(OSError), source.makefile("rb") as stream:
            while prefix := stream.read(4):
                frame = stream.read(int.from_bytes(prefix, "little"))
                if is_request and len(frame) > 512 and not self.held_data:
                    opcode, offset = struct.unpack_from("<8xBQ", frame)
                    if opcode in (2, 3) and offset == self.held_offset:
                        self.held_data = frame[25:]
                        self.is_holding.set()
                        continue
                target.sendall(prefix + frame)
        for connection in (source, target):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def main() -> int:
    with Cluster(1, "256M") as cluster:
        offset, mountpoint = Layout(cluster).get_record_offset(0), f"{cluster.directory}/proxied"
        cluster.control_node(0, "stop")
        proxy = HoldingProxy(get_disk_url(cluster), offset)
        os.mkdir(mountpoint)
        command = [BINARY, "mount", proxy.url, mountpoint, "--foreground"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as daemon:
            try:
                assert b"mounted" in daemon.stdout.readline(), "the mount failed"
                cluster.control_node(0, "start")
                creation = subprocess.Popen([BINARY, "snapshot", "create", mountpoint, "sunday"])
                proxy.is_holding.wait(20)
            finally:
                os.killpg(daemon.pid, signal.SIGKILL)
        creation.wait(100)
        subprocess.run(["umount", "--lazy", mountpoint], check=False)
        if not proxy.held_data:
            return 2
        write_file(cluster.get_path(0, "ledger"), b"monday")
        run_rollfs("snapshot", "create", cluster.get_path(0), "monday")
        os.unlink(cluster.get_path(0, "ledger"))
        time.sleep(CHECKPOINT_TIMEOUT)
        if "--control" not in sys.argv:
            access_image(cluster, offset, data=proxy.held_data)
        cluster.control_node(0, "stop")
        cluster.control_node(0, "start")
        actual = None
        with contextlib.suppress(OSError):
            actual = read_file(cluster.get_path(0, ".snapshots/monday/ledger"))
        result = run_rollfs("snapshot", "list", cluster.get_path(0), check=False)
    print(f"snapshot list: status={result.returncode} {result.stdout!r} {result.stderr!r}")
    print(f"file in the snapshot: expected=b'monday' {actual=}")
    return int(actual != b"monday")


if __name__ == "__main__":
    exit_with_verdict(main)
