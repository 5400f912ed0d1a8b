"""A daemon that is restarted while the reader of syslog stalls logs again once that resumes.

The scenario has a /dev of its own, with its socket as /dev/log. --control never stalls the reader.
"""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

from disk_image import get_disk_url
from fault_cluster import Cluster, exit_with_verdict, run_rollfs


def mount_private_devices(directory: Path) -> None:
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "none", directory], check=True)
    for name in ("shm", "null", "zero", "fuse", "urandom"):
        (Path.mkdir if name == "shm" else Path.touch)(directory / name)
        subprocess.run(["mount", "--bind", f"/dev/{name}", directory / name], check=True)
    subprocess.run(["mount", "--move", directory, "/dev"], check=True)
    directory.rmdir()


def fill_queue() -> None:
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as writer:
        writer.connect("/dev/log")
        with contextlib.suppress(BlockingIOError):
            while True:
                writer.send(b"filler", socket.MSG_DONTWAIT)


def main() -> int:
    mount_private_devices(Path(f"/dev/shm/rollfs-devices-{os.getpid()}"))
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as log, Cluster(1, "128M") as cluster:
        log.bind("/dev/log")
        log.settimeout(20)
        mountpoint = cluster.get_path(1)
        os.mkdir(mountpoint)
        run_rollfs("mount", get_disk_url(cluster), mountpoint, "-o", "hard")
        try:
            daemon_id = json.loads(run_rollfs("status", mountpoint, "--json").stdout)["pid"]
            if "--control" not in sys.argv:
                fill_queue()
            os.kill(daemon_id, signal.SIGKILL)
            os.mkdir(f"{mountpoint}/directory")
            actual = b""
            with contextlib.suppress(TimeoutError):
                while b"has rejoined" not in actual:
                    actual = log.recv(4096)
        finally:
            log.close()
            subprocess.run(["umount", mountpoint], check=False)
    print(f"last message: expected that of the rejoin, {actual=}")
    return int(b"has rejoined" not in actual)


if __name__ == "__main__":
    exit_with_verdict(main)
