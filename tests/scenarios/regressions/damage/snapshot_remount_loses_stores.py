"""A snapshot that is remounted read-write accepts no store.
--control omits the remount.
"""

import contextlib
import mmap
import os
import subprocess
import sys
from collections.abc import Iterator

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv


def get_disk_url(cluster: Cluster) -> str:
    return str(read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode())


@contextlib.contextmanager
def mount_snapshot(cluster: Cluster) -> Iterator[str]:
    mountpoint = f"{cluster.directory}/snapshot"
    os.makedirs(mountpoint, exist_ok=True)
    daemon = subprocess.Popen(
        [BINARY, "mount", get_disk_url(cluster), mountpoint, "-o", "snapshot", "--foreground"],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        assert daemon.stdout and "mounted" in daemon.stdout.readline(), "the snapshot mount failed"
        yield mountpoint
    finally:
        daemon.terminate()
        daemon.wait(100)


def try_store(path: str) -> bool:
    """Returns True if a store to a shared mapping of `path`, msync and fsync all succeed."""
    process_id = os.fork()  # The store may raise SIGBUS.
    if process_id == 0:
        try:
            with open(path, "r+b") as file, mmap.mmap(file.fileno(), 3) as mapping:
                mapping[:] = b"new"
                mapping.flush()
                os.fsync(file.fileno())
        except OSError:
            os._exit(1)
        os._exit(0)
    return os.waitpid(process_id, 0)[1] == 0


def run_scenario() -> int:
    with Cluster(1) as cluster:
        write_file(cluster.get_path(0, "scene"), b"old")
        cluster.control_node(0, "stop")
        with mount_snapshot(cluster) as mountpoint:
            if not IS_CONTROL:
                subprocess.run(["mount", "-i", "-o", "remount,rw", mountpoint], check=True)
            is_acknowledged = try_store(f"{mountpoint}/scene")
            first_content = read_file(f"{mountpoint}/scene")
        with mount_snapshot(cluster) as mountpoint:
            actual = (is_acknowledged, first_content, read_file(f"{mountpoint}/scene"))
    expected = (False, b"old", b"old")
    print(f"expected (is acknowledged, content, after a new mount) {expected}, actual {actual}")
    return 0 if actual == expected else 1


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
