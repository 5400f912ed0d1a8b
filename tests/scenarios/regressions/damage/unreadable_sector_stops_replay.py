"""One unreadable sector of a dead node's log does not stop its replay: the log has two copies.

A proxy fails each read of one unused sector of the first ring of node 0 with the error code into
which the backend for block devices translates a medium error. Node 0 writes and fsyncs a file, and
is killed. Node 1 then reads the file. --control leaves the sector readable.
"""

import contextlib
import errno
import socket
import struct
import subprocess
import sys
import threading
from urllib.parse import urlsplit

from disk_image import RING_OFFSET, RING_SIZE, SECTOR_SIZE, get_disk_url
from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file

TIMEOUT = 45
READ_OPCODE = 1
MEDIUM_ERROR_CODE = getattr(errno, "EHWPOISON", 133)  # kErrorMedium
DATA = b"fsynced"
unreadable_offsets: set[int] = set()


def forward_frames(
    source: socket.socket, target: socket.socket, failed_ids: set[int], has_requests: bool
) -> None:
    """The first frames of both directions belong to the login."""
    with contextlib.suppress(OSError), source.makefile("rb") as stream:
        frame_count = 0
        while len(prefix := stream.read(4)) == 4:
            frame = stream.read(int.from_bytes(prefix, "little"))
            frame_count += 1
            if has_requests and frame_count > 1:
                request_id, opcode, offset, size = struct.unpack_from("<QBQQ", frame)
                if opcode == READ_OPCODE and any(
                    0 <= s - offset < size for s in unreadable_offsets
                ):
                    failed_ids.add(request_id)
            elif (
                frame_count > 2 and (request_id := struct.unpack_from("<Q", frame)[0]) in failed_ids
            ):
                failed_ids.remove(request_id)
                frame = struct.pack("<QI", request_id, MEDIUM_ERROR_CODE) + b"medium error"
            target.sendall(struct.pack("<I", len(frame)) + frame)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def run_proxy(listener: socket.socket, disk_url: str) -> None:
    address = urlsplit(disk_url)
    with contextlib.suppress(OSError):
        while True:
            node = listener.accept()[0]
            disk = socket.create_connection((address.hostname, address.port))
            failed_ids: set[int] = set()
            for arguments in ((node, disk, failed_ids, True), (disk, node, failed_ids, False)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=forward_frames, args=arguments, daemon=True).start()


class ProxiedCluster(Cluster):
    """Mounts the volume at the URL in `arguments`."""

    def __enter__(self) -> "ProxiedCluster":
        run_rollfs("cluster", "up", self.directory, "--nodes", self.node_count, *self.arguments)
        return self


def main() -> int:
    with Cluster(1) as storage, socket.create_server(("127.0.0.1", 0)) as listener:
        storage.control_node(0, "stop")
        arguments = (listener, get_disk_url(storage))
        threading.Thread(target=run_proxy, args=arguments, daemon=True).start()
        url = f"tcp://127.0.0.1:{listener.getsockname()[1]}"
        with ProxiedCluster(2, arguments=("--disk", url)) as cluster:
            victim = [status["node_id"] for status in cluster.wait_until_healthy()].index(0)
            if "--control" not in sys.argv:
                unreadable_offsets.add(RING_OFFSET + RING_SIZE - SECTOR_SIZE)
            write_file(cluster.get_path(victim, "file"), DATA)
            cluster.control_node(victim, "kill")
            command = ["cat", cluster.get_path(1 - victim, "file")]
            reader = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
            try:
                actual = reader.communicate(timeout=TIMEOUT)[0]
            except subprocess.TimeoutExpired:
                actual = None
            log = read_file(f"{cluster.directory}/logs/node-{1 - victim}.log").decode()
            print("last log line of the survivor:", log.splitlines()[-1])
            unreadable_offsets.clear()
            reader.wait(TIMEOUT)
    print(f"output of cat within TIMEOUT={TIMEOUT} s: expected={DATA!r} actual={actual!r}")
    return int(actual != DATA)


if __name__ == "__main__":
    exit_with_verdict(main)
