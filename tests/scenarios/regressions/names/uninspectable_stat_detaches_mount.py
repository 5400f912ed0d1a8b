"""If the daemon has its own PID namespace, a lookup keeps the bind mount on a hard link.

The trigger is another node's removal of a second link of the covered file. --control omits it.
"""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, write_file


@contextlib.contextmanager
def mount_node(cluster: Cluster) -> Iterator[str]:
    """Yields the mountpoint of a new node that has its own PID namespace."""
    url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
    mountpoint = f"{cluster.directory}/container"
    os.mkdir(mountpoint)
    prefix = ["unshare", "--pid", "--fork", "--kill-child"]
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
        private_path, covered_path = f"{cluster.directory}/private", f"{mountpoint}/config"
        write_file(private_path, b"private")
        write_file(cluster.get_path(0, "config"), b"shared")
        subprocess.run(["mount", "--bind", private_path, covered_path], check=True)
        os.link(cluster.get_path(0, "config"), cluster.get_path(0, "backup"))
        os.stat(f"{mountpoint}/backup")
        if "--control" not in sys.argv:
            os.unlink(cluster.get_path(0, "backup"))
        write_file(covered_path, b"private, second version")
        content = read_file(cluster.get_path(0, "config"))
        is_mounted = covered_path.encode() in read_file("/proc/self/mountinfo")
    print(f"{is_mounted=}, content of the covered file: expected b'shared', actual {content}")
    return int(not is_mounted or content != b"shared")


if __name__ == "__main__":
    exit_with_verdict(main)
