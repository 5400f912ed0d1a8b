"""A flipped, dropped or repeated byte range between two nodes closes the connection, and the file
loses nothing.

The second node runs in a network namespace of its own, so all its connections pass a proxy. Both
nodes append to one file, and the proxy alters frames that carry the records. --control alters none.
"""

import contextlib
import ctypes
import fcntl
import functools
import os
import re
import socket
import struct
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import BINARY, Cluster, exit_with_verdict, get_time, read_file, write_file

CLONE_NEWNET, SIOCSIFFLAGS, IFF_UP = 0x40000000, 0x8914, 1
# Frames are encrypted, so only its size shows that one carries a record.
HOST, MARKER = "127.0.0.1", b"record" * 500
FAULT_INTERVAL, MIN_RECORD_COUNT, TIMEOUT = 0.5, 200, 120

# Each gets a frame with its size prefix, and an offset in it.
FAULTS: list[Callable[[bytes, int], bytes]] = [
    lambda frame, offset: frame[:offset] + bytes([frame[offset] ^ 1]) + frame[offset + 1 :],
    lambda frame, offset: frame[:offset] + frame[offset + 4 :],
    lambda frame, offset: frame[: offset + 4] + frame[offset:],
    lambda frame, _: frame + frame,
]


class Proxy:
    def __init__(self) -> None:
        self.pending_faults = [] if "--control" in sys.argv else FAULTS * 3
        self.next_fault_time = 0.0
        self.altered_sockets: set[socket.socket] = set()  # Until they are closed.
        self.mutex = threading.Lock()

    def alter_frame(self, frame: bytes, source: socket.socket) -> bytes:
        with self.mutex:
            if (
                not self.pending_faults
                or len(frame) < len(MARKER)
                or get_time() < self.next_fault_time
            ):
                return frame
            self.next_fault_time = get_time() + FAULT_INTERVAL
            self.altered_sockets.add(source)
            return self.pending_faults.pop()(frame, len(frame) // 2)

    def forward_frames(self, source: socket.socket, target: socket.socket, is_peer: bool) -> None:
        with contextlib.suppress(OSError), source.makefile("rb") as stream:
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while prefix := stream.read(4):
                frame = prefix + stream.read(int.from_bytes(prefix, "little"))
                target.sendall(self.alter_frame(frame, source) if is_peer else frame)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
        self.altered_sockets.discard(source)

    def start_forwarding(
        self, listener: socket.socket, connect: Callable[[], socket.socket], is_peer: bool = True
    ) -> None:
        def accept_connections() -> None:
            while True:
                with contextlib.suppress(OSError):
                    sockets = (listener.accept()[0], connect())
                    for pair in (sockets, sockets[::-1]):
                        arguments = (*pair, is_peer)
                        threading.Thread(
                            target=self.forward_frames, args=arguments, daemon=True
                        ).start()

        threading.Thread(target=accept_connections, daemon=True).start()


def enter_network_namespace() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def mount_behind_proxy(cluster: Cluster, proxy: Proxy) -> subprocess.Popen:
    namespace = ThreadPoolExecutor(1, initializer=enter_network_namespace)
    url = re.search(r"tcp://\S+:(\d+)", read_file(f"{cluster.directory}/logs/disk.log").decode())
    peer_port = cluster.wait_until_healthy()[0]["members"][0]["address"].rpartition(":")[2]
    for port in (url[1], peer_port):
        address = (HOST, int(port))
        proxy.start_forwarding(
            namespace.submit(socket.create_server, address).result(),
            functools.partial(socket.create_connection, address),
            is_peer=port == peer_port,
        )
    listener = socket.create_server((HOST, 0))
    own_address = listener.getsockname()
    proxy.start_forwarding(
        listener, lambda: namespace.submit(socket.create_connection, own_address).result()
    )
    os.mkdir(cluster.get_path(1))
    command = [BINARY, "mount", url[0], cluster.get_path(1), "--foreground"]
    command += ["-o", f"name=proxied,listen={HOST}:{own_address[1]}"]
    return namespace.submit(subprocess.Popen, command, stdout=subprocess.PIPE).result()


def append_records(cluster: Cluster, proxy: Proxy, node: int) -> list[bytes]:
    records: list[bytes] = []
    deadline = get_time() + TIMEOUT
    with open(cluster.get_path(node, "log"), "ab", buffering=0) as file:
        while get_time() < deadline and (
            proxy.pending_faults or proxy.altered_sockets or len(records) < MIN_RECORD_COUNT
        ):
            records.append(b"%s %d %d" % (MARKER, node, len(records)))
            file.write(records[-1] + b"\n")
    return records


def run_scenario() -> int:
    proxy = Proxy()
    with Cluster(1) as cluster:
        mount = mount_behind_proxy(cluster, proxy)
        try:
            if mount.stdout.readline() != b"mounted\n":
                return 2
            write_file(cluster.get_path(0, "log"), b"")
            with ThreadPoolExecutor(2) as writers:
                results = writers.map(functools.partial(append_records, cluster, proxy), range(2))
                expected = sorted(record for records in results for record in records)
            actual = sorted(read_file(cluster.get_path(1, "log")).splitlines())
            open_count = len(proxy.altered_sockets)
        finally:
            mount.terminate()
            mount.communicate(timeout=70)
    print(
        f"expected {len(expected)} records, actual {len(actual)}, of which "
        f"{len(set(actual) - set(expected))} were never written; {open_count} altered connections "
        f"stayed open; {len(proxy.pending_faults)} faults were not injected"
    )
    if actual != expected or open_count:
        return 1
    return 2 if proxy.pending_faults else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
