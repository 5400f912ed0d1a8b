"""A read into a shared mapping by a caller outside the daemon's PID namespace keeps its data, or
msync fails.

Source and target are on one mount. Another node polls the target with stat. --control runs the
daemon in the PID namespace of the reader.
"""

import contextlib
import mmap
import multiprocessing
import os
import subprocess
import sys
import time
from collections.abc import Iterator

from fault_cluster import (
    BINARY,
    MIB,
    Cluster,
    exit_with_verdict,
    read_file,
    write_file,
)

IS_CONTROL = "--control" in sys.argv
SIZE, READ_COUNT = MIB // 2, 250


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


def poll_file(path: str) -> None:
    while True:
        os.stat(path)
        time.sleep(0.002)


def count_lost_reads(
    source_path: str, source_flags: int, target_path: str, remote_path: str
) -> int:
    """Counts the reads that succeed, as does their fsync, but whose data is not in the target."""
    write_file(target_path, bytes(SIZE))
    poller = multiprocessing.Process(target=poll_file, args=(remote_path,), daemon=True)
    poller.start()
    source, loss_count = os.open(source_path, source_flags), 0
    try:
        with open(target_path, "r+b") as target, mmap.mmap(target.fileno(), SIZE) as mapping:
            for index in reversed(range(READ_COUNT)):  # Avoids the read-ahead.
                try:
                    byte_count = os.preadv(source, [mapping], index * SIZE)
                    mapping.flush()
                    os.fsync(target.fileno())
                except OSError:
                    continue
                loss_count += (
                    os.pread(target.fileno(), byte_count, 0) != bytes([index + 1]) * byte_count
                )
    finally:
        poller.kill()
        os.close(source)
    return loss_count


def run_test() -> int:
    with Cluster(1) as cluster, mount_node(cluster) as mountpoint:
        write_file(
            cluster.get_path(0, "source"),
            b"".join(bytes([index + 1]) * SIZE for index in range(READ_COUNT)),
        )
        loss_count = count_lost_reads(
            f"{mountpoint}/source",
            os.O_RDONLY,
            f"{mountpoint}/target",
            cluster.get_path(0, "target"),
        )
    print(f"lost reads of {READ_COUNT}: expected 0, actual {loss_count}")
    return int(loss_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
