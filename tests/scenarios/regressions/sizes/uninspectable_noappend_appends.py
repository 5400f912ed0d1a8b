"""If the daemon runs in its own PID namespace, a write with RWF_NOAPPEND keeps its offset.

--control runs the daemon in the PID namespace of the writer.
"""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator

from fault_cluster import (
    BINARY,
    Cluster,
    exit_with_verdict,
    read_file,
)

IS_CONTROL = "--control" in sys.argv
RWF_NOAPPEND = 0x20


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


def run_test() -> int:
    with Cluster(1) as cluster, mount_node(cluster) as mountpoint:
        expected = b"NEW header, body"
        with open(f"{mountpoint}/log", "ab", buffering=0) as file:
            file.write(b"old header, body")
            try:
                os.pwritev(file.fileno(), [b"NEW"], 0, RWF_NOAPPEND)
            except OSError:
                expected = b"old header, body"
            os.fsync(file.fileno())
        actual = read_file(cluster.get_path(0, "log"))
    print(f"content: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
