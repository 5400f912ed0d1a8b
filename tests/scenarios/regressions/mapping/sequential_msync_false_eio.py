"""A job that stores to one page after another, with an msync for each, gets no EIO.

One healthy node, whose daemon has its own PID namespace. Other processes read an unrelated file.
Nothing drops a page of the mapping. --control stores to every second page.
"""

import contextlib
import mmap
import multiprocessing
import os
import subprocess
import sys
from collections.abc import Iterator

from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, read_file, write_file

STORE_COUNT, READER_COUNT = 200, 2
CLUSTER_ARGUMENTS = ["--disk-latency", "5ms"]


@contextlib.contextmanager
def mount_node(cluster: Cluster) -> Iterator[str]:
    """Yields the mountpoint of a new node, which has its own PID namespace."""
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


def read_repeatedly(path: str) -> None:
    while True:
        with open(path, "rb", buffering=0) as file:
            while file.read(MIB):
                pass


def main() -> int:
    stride = mmap.PAGESIZE * (2 if "--control" in sys.argv else 1)
    failure_count = 0
    with Cluster(1, arguments=CLUSTER_ARGUMENTS) as cluster, mount_node(cluster) as mountpoint:
        write_file(cluster.get_path(0, "unrelated"), b"u" * 128 * MIB)
        write_file(f"{mountpoint}/log", bytes(STORE_COUNT * stride))
        with multiprocessing.Pool(READER_COUNT) as readers:
            readers.map_async(read_repeatedly, [f"{mountpoint}/unrelated"] * READER_COUNT)
            with open(f"{mountpoint}/log", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
                for offset in range(0, len(mapping), stride):
                    mapping[offset] = 1
                    try:
                        mapping.flush()
                    except OSError:
                        failure_count += 1
        is_intact = sum(read_file(cluster.get_path(0, "log"))) == STORE_COUNT
    print(f"failed calls of msync: expected=0 actual={failure_count}, is_intact={is_intact}")
    return int(failure_count > 0 or not is_intact)


if __name__ == "__main__":
    exit_with_verdict(main)
