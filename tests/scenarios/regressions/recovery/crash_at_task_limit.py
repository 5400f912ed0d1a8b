"""At a task limit, the supervisor drops stale pages, and restarts the daemon once it can.

The daemon of node 1 is killed while its supervisor cannot create a task. Node 0 then overwrites a
file that is mapped on node 1, where the old page must be gone. --control does not lower the limit.
"""

import ctypes
import mmap
import os
import resource
import signal
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file
from regressions.recovery.task_limit_crash import main


def is_page_cached(mapping: mmap.mmap) -> bool:
    page = ctypes.c_char.from_buffer(mapping)
    residency = ctypes.c_ubyte()
    if ctypes.CDLL(None, use_errno=True).mincore(ctypes.byref(page), 1, ctypes.byref(residency)):
        raise OSError(ctypes.get_errno(), "mincore")
    return bool(residency.value & 1)


def run_scenario(cluster: Cluster) -> str:
    daemon_id = cluster.wait_until_healthy()[1]["pid"]
    supervisor_id = os.getpgid(daemon_id)
    write_file(cluster.get_path(0, "asset"), b"old!")
    limits = resource.prlimit(supervisor_id, resource.RLIMIT_NPROC)
    descriptor = os.open(cluster.get_path(1, "asset"), os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 4, access=mmap.ACCESS_COPY)
    assert mapping[:] == b"old!" and is_page_cached(mapping)
    if "--control" not in sys.argv:
        resource.prlimit(supervisor_id, resource.RLIMIT_NPROC, (1, limits[1]))
    os.kill(daemon_id, signal.SIGKILL)
    write_file(cluster.get_path(0, "asset"), b"data", "r+b")
    if is_page_cached(mapping):
        return "a stale page"
    try:
        resource.prlimit(supervisor_id, resource.RLIMIT_NPROC, limits)
        return read_file(cluster.get_path(1, "asset")).decode()
    except OSError as error:
        return str(error)


if __name__ == "__main__":
    exit_with_verdict(lambda: main(run_scenario))
