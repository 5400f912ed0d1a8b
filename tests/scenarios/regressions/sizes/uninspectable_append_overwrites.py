"""If the daemon runs in its own PID namespace, RWF_APPEND overwrites no append of another node.

Both writers keep the log open. --control runs the daemon in the PID namespace of the writers.
"""

import contextlib
import multiprocessing
import os
import subprocess
import sys
from collections.abc import Iterator
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Barrier

from fault_cluster import (
    BINARY,
    Cluster,
    exit_with_verdict,
    read_file,
    write_file,
)

IS_CONTROL = "--control" in sys.argv
RECORD_COUNT = 500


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


def append_records(path: str, uses_flag: bool, barrier: Barrier, results: Queue) -> None:
    descriptor, records = os.open(path, os.O_WRONLY | (0 if uses_flag else os.O_APPEND)), []
    barrier.wait()
    if not uses_flag:
        os.write(descriptor, b"header\n")
    barrier.wait()
    for index in range(RECORD_COUNT):
        record = b"%d %06d\n" % (uses_flag, index)
        with contextlib.suppress(OSError):
            os.pwritev(descriptor, [record], 0, os.RWF_APPEND if uses_flag else 0)
            os.fsync(descriptor)
            records.append(record)
    results.put(records)


def run_test() -> int:
    with Cluster(1) as cluster, mount_node(cluster) as mountpoint:
        path, barrier, results = (
            cluster.get_path(0, "log"),
            multiprocessing.Barrier(2),
            multiprocessing.Queue(),
        )
        write_file(path, b"")
        for arguments in ((path, False), (f"{mountpoint}/log", True)):
            multiprocessing.Process(
                target=append_records, args=(*arguments, barrier, results), daemon=True
            ).start()
        records = results.get(timeout=100) + results.get(timeout=100)
        loss_count = len(set(records) - set(read_file(path).splitlines(keepends=True)))
    print(f"lost records of {len(records)} fsynced appends: expected 0, actual {loss_count}")
    return int(loss_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
