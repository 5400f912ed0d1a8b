"""After a remote chown, the former owner cannot fchmod the file from outside the daemon's PID
namespace.

--control runs the daemon in the PID namespace of the job.
"""

import contextlib
import multiprocessing
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from multiprocessing.synchronize import Barrier

from fault_cluster import (
    BINARY,
    Cluster,
    exit_with_verdict,
    read_file,
    write_file,
)

IS_CONTROL = "--control" in sys.argv
FORMER_OWNER, NEW_OWNER = 61001, 61002


@contextlib.contextmanager
def mount_node(cluster: Cluster) -> Iterator[str]:
    """Yields the mountpoint of a new node, which has its own PID namespace unless IS_CONTROL."""
    url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
    mountpoint = f"{cluster.directory}/container"
    os.mkdir(mountpoint)
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    daemon = subprocess.Popen(
        [*prefix, BINARY, "mount", url, mountpoint, "--foreground"],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        assert "mounted" in daemon.stdout.readline(), f"the mount of {mountpoint} failed"
        yield mountpoint
    finally:
        subprocess.run(["umount", "--lazy", mountpoint], timeout=30)
        with contextlib.suppress(subprocess.TimeoutExpired):
            daemon.wait(20)
        daemon.kill()


def set_user(user_id: int) -> None:
    os.setgroups([])
    os.setgid(user_id)
    os.setuid(user_id)


def change_mode(path: str, barrier: Barrier) -> None:
    set_user(FORMER_OWNER)
    descriptor = os.open(path, os.O_RDONLY)
    barrier.wait(20)
    barrier.wait(20)
    with contextlib.suppress(OSError):
        os.fchmod(descriptor, 0o666)


def run_test() -> int:
    with Cluster(1) as cluster, mount_node(cluster) as mountpoint:
        path, barrier = cluster.get_path(0, "file"), multiprocessing.Barrier(2)
        write_file(path, b"private")
        os.chmod(path, 0o600)
        os.chown(path, FORMER_OWNER, FORMER_OWNER)
        job = multiprocessing.Process(
            target=change_mode, args=(f"{mountpoint}/file", barrier), daemon=True
        )
        job.start()
        barrier.wait(20)
        os.chown(path, NEW_OWNER, NEW_OWNER)
        time.sleep(3)
        barrier.wait(20)
        job.join(30)
        mode = os.stat(path).st_mode & 0o777
    print(f"mode after the former owner's fchmod: expected 600, actual {mode:o}")
    return int(mode != 0o600)


if __name__ == "__main__":
    exit_with_verdict(run_test)
