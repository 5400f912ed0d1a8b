"""A crash of a node at a chosen state of the disk, however the processes are scheduled."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
from collections.abc import Callable, Iterator
from urllib.parse import urlsplit

from disk_image import get_disk_url
from fault_cluster import BINARY, Cluster

CONDITION_TIMEOUT = 120


def forward_bytes(
    source: socket.socket, target: socket.socket, must_drop: Callable[[], bool]
) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            if not must_drop():
                target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)


def run_proxy(listener: socket.socket, disk_url: str, must_drop: Callable[[], bool]) -> None:
    address = urlsplit(disk_url)
    with contextlib.suppress(OSError):
        while True:
            node = listener.accept()[0]
            disk = socket.create_connection((address.hostname, address.port))
            for arguments in ((node, disk, must_drop), (disk, node, must_drop)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


@contextlib.contextmanager
def mount_and_crash(cluster: Cluster, condition: Callable[[], bool]) -> Iterator[str]:
    """Mounts through a proxy that drops all traffic from when `condition` holds on the image.

    The node thus never learns that the write which made `condition` true has completed. The exit
    waits for that moment, and kills the node.
    """
    is_reached = threading.Event()

    def must_drop() -> bool:
        if condition():
            is_reached.set()
        return is_reached.is_set()

    mountpoint = f"{cluster.directory}/proxied"
    os.mkdir(mountpoint)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        arguments = (listener, get_disk_url(cluster), must_drop)
        threading.Thread(target=run_proxy, args=arguments, daemon=True).start()
        url = f"tcp://127.0.0.1:{listener.getsockname()[1]}"
        daemon = subprocess.Popen(
            [BINARY, "mount", url, mountpoint, "--foreground"],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
            start_new_session=True,
        )
        try:
            assert daemon.stdout and "mounted" in daemon.stdout.readline(), "the mount failed"
            yield mountpoint
            assert is_reached.wait(CONDITION_TIMEOUT), "the disk has not reached the condition"
        finally:
            os.killpg(daemon.pid, signal.SIGKILL)
            daemon.wait()
            subprocess.run(["umount", "--lazy", mountpoint], check=False)
