"""Outside the daemon's PID namespace, a change by user ID 0 without CAP_FSETID clears the set-ID
bits.

--control runs the daemon in the PID namespace of the caller.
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
    write_file,
)

IS_CONTROL = "--control" in sys.argv
SOURCE = """
import os, sys
os.copy_file_range(os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[2], os.O_WRONLY), 3)
"""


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
    modes = {}
    with Cluster(1) as cluster, mount_node(cluster) as mountpoint:
        write_file(cluster.get_path(0, "source"), b"new")
        for name, command in (
            ("copy_file_range", [sys.executable, "-c", SOURCE, f"{mountpoint}/source"]),
            ("fallocate", ["fallocate", "--punch-hole", "-l", "2"]),
        ):
            write_file(cluster.get_path(0, name), b"old")
            os.chmod(cluster.get_path(0, name), 0o6755)
            subprocess.run(
                ["setpriv", "--bounding-set=-fsetid", *command, f"{mountpoint}/{name}"], timeout=30
            )
            if read_file(cluster.get_path(0, name)) != b"old":
                modes[name] = f"{os.stat(cluster.get_path(0, name)).st_mode & 0o7777:o}"
    print(f"modes of the changed files: expected 755, actual {modes}")
    return int(any(mode != "755" for mode in modes.values()))


if __name__ == "__main__":
    exit_with_verdict(run_test)
