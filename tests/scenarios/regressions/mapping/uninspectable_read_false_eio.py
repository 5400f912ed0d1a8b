"""If the daemon has its own PID namespace, cat of an unrelated file fails no msync of another job.

One healthy node. --control runs the daemon in the PID namespace of the callers.
"""

import contextlib
import fcntl
import mmap
import os
import subprocess
import sys
import time
from collections.abc import Iterator

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv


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


def main() -> int:
    with Cluster(1) as cluster, mount_node(cluster) as mountpoint:
        write_file(f"{mountpoint}/unrelated", b"text")
        write_file(f"{mountpoint}/output", bytes(4096))
        with open(f"{mountpoint}/output", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            fcntl.flock(file, fcntl.LOCK_EX)
            mapping[:4] = b"data"
            time.sleep(1)
            subprocess.run(["cat", f"{mountpoint}/unrelated"], capture_output=True, check=True)
            try:
                mapping.flush()
            except OSError as error:
                print(f"msync: expected=success actual={error.strerror}, content={file.read(4)}")
                return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
