"""Outside the daemon's PID namespace, `cp -p` works with capabilities and a nonzero user ID.

The root of a rootless container has such credentials. No other node changes the file.
--control runs the daemon in the PID namespace of the caller.
"""

import contextlib
import os
import subprocess
import sys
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
    capabilities = "+chown,+fowner,+dac_override"
    command = ["setpriv", "--reuid=4001", "--regid=4001", "--clear-groups"]
    command += [f"--inh-caps={capabilities}", f"--ambient-caps={capabilities}"]
    with Cluster(1) as cluster, mount_node(cluster) as mountpoint:
        source = f"{cluster.directory}/source"
        write_file(source, b"data")
        os.chown(source, 4002, 4002)
        os.chmod(source, 0o644)
        status = subprocess.run([*command, "cp", "-p", source, mountpoint], timeout=60).returncode
        mode = os.stat(f"{mountpoint}/source").st_mode & 0o777
    print(f"exit status and mode: expected 0 and 644, actual {status} and {mode:o}")
    return int((status, mode) != (0, 0o644))


if __name__ == "__main__":
    exit_with_verdict(main)
