"""A node whose daemon cannot trace its callers, for scenarios."""

import contextlib
import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from fault_cluster import BINARY, Cluster, read_file, run_rollfs


def mount_node(cluster: Cluster, is_traced: bool) -> contextlib.AbstractContextManager[str]:
    """Yields the mountpoint of a new node, which has its own PID namespace unless `is_traced`."""
    prefix = [] if is_traced else ["unshare", "--pid", "--fork", "--kill-child"]
    return mount_with_prefix(cluster, prefix)


def mount_restricted_node(
    cluster: Cluster, is_privileged: bool
) -> contextlib.AbstractContextManager[str]:
    """Likewise. Unless `is_privileged`, the daemon cannot reach the files of other users."""
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-sys_ptrace"]
    return mount_with_prefix(cluster, [] if is_privileged else prefix)


@contextlib.contextmanager
def mount_with_prefix(cluster: Cluster, prefix: list[str]) -> Iterator[str]:
    url = read_file(f"{cluster.directory}/logs/disk.log").split()[2].decode()
    mountpoint = f"{cluster.directory}/container"
    os.mkdir(mountpoint)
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


def list_descendants(process_id: int) -> Iterator[int]:
    for path in Path(f"/proc/{process_id}/task").glob("*/children"):
        for child in map(int, path.read_text().split()):
            yield child
            yield from list_descendants(child)


def find_daemon(mountpoint: str) -> int:
    """Returns the ID in the caller's PID namespace of the daemon that `mount_node` has started."""
    inner_id = json.loads(run_rollfs("status", mountpoint, "--json").stdout)["pid"]
    for process_id in list_descendants(os.getpid()):
        for line in read_file(f"/proc/{process_id}/status").splitlines():
            if line.startswith(b"NSpid:") and int(line.split()[-1]) == inner_id:
                return process_id
    raise RuntimeError(f"no descendant has pid={inner_id} of mountpoint={mountpoint}")
