"""If the daemon has its own PID namespace, SIGKILL does not end a call that waits during a pause of
the disk.

--control runs the daemon in the PID namespace of the caller.
"""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Iterator

from fault_cluster import (
    BINARY,
    Cluster,
    exit_with_verdict,
    get_time,
    read_file,
    write_file,
)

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


def run_test() -> int:
    with Cluster(1) as cluster, mount_node(cluster) as mountpoint:
        write_file(cluster.get_path(0, "file"), b"data")
        cluster.inject_fault("pause-disk", "--duration", "40s")
        reader = subprocess.Popen(["cat", f"{mountpoint}/file"])
        time.sleep(1)
        start_time = get_time()
        reader.kill()
        reader.wait(100)
        duration = get_time() - start_time
        cluster.inject_fault("heal")
    print(f"exit after SIGKILL: expected within 5 s, actual {duration:.1f} s")
    return int(duration > 5)


if __name__ == "__main__":
    exit_with_verdict(run_test)
