"""Under protocol 1.1, a dead node's orphan is freed while its adopter holds 28,000 others."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator

from fault_cluster import MIB, Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv


def kill_nodes(process_groups: list[int], descriptors: list[int]) -> None:
    """Leaves the device in the state of a copy of the mounted volume."""
    for process_group in process_groups:
        os.killpg(process_group, signal.SIGKILL)
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    time.sleep(1)


@contextlib.contextmanager
def hold_orphans(directory: str, file_count: int) -> Iterator[None]:
    code = (
        "import os, sys; "
        f"[os.open({directory!r}, os.O_TMPFILE | os.O_RDWR) for _ in range({file_count})]; "
        "print('ready', flush=True); sys.stdin.read()"
    )
    with subprocess.Popen(
        [sys.executable, "-S", "-c", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as job:
        assert job.stdout and job.stdout.readline(), f"cannot open file_count={file_count} files"
        yield


def get_free_size(root: str) -> int:
    status = os.statvfs(root)
    return status.f_bfree * status.f_frsize


def run_scenario() -> int:
    arguments = [] if IS_CONTROL else ["-o", "max_protocol=1.1"]
    with Cluster(2, "4G", arguments) as cluster, contextlib.ExitStack() as holders:
        root = cluster.get_path(0)
        process_group = os.getpgid(cluster.wait_until_healthy()[1]["pid"])
        for _ in range(28):
            holders.enter_context(hold_orphans(root, 1000))
        initial_size = get_free_size(root)
        write_file(cluster.get_path(1, "scratch"), bytes(64 * MIB))
        descriptor = os.open(cluster.get_path(1, "scratch"), os.O_RDONLY)
        os.unlink(cluster.get_path(1, "scratch"))
        os.fsync(descriptor)
        time.sleep(2)
        kill_nodes([process_group], [descriptor])
        deadline = time.monotonic() + 70
        while initial_size - get_free_size(root) > 8 * MIB and time.monotonic() < deadline:
            time.sleep(1)
        actual = (initial_size - get_free_size(root)) // MIB
    print(f"expected 0 MiB in use at most 70 s after the kill, actual {actual} MiB")
    return 1 if actual > 8 else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
