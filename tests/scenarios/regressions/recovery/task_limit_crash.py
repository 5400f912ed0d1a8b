"""A mount survives a task limit that is reached for 3 s.

RLIMIT_NPROC stands for TasksMax, pids.max or threads-max. While node 1 cannot create a task, dd
writes 64 MiB on it. That write may fail. After the limit is lifted, node 1 must still serve a
file. The control does not lower the limit. Needs root: the cluster runs in a user namespace,
because RLIMIT_NPROC does not apply to the initial root.
"""

import contextlib
import ctypes
import multiprocessing
import os
import resource
import subprocess
import sys
import time
from collections.abc import Callable
from multiprocessing.synchronize import Event

from fault_cluster import (
    Cluster,
    exit_with_verdict,
    read_file,
    write_file,
)

CLONE_NEWNS, CLONE_NEWUSER = 0x20000, 0x10000000
ID_MAP = "0 61234 1\n1 0 1\n"
LIMIT_DURATION = 3
context = multiprocessing.get_context("fork")


def run_scenario(cluster: Cluster) -> str:
    daemon_id = cluster.wait_until_healthy()[1]["pid"]
    process_ids = (daemon_id, os.getpgid(daemon_id))
    write_file(cluster.get_path(0, "asset"), b"data")
    soft_limit, hard_limit = resource.prlimit(daemon_id, resource.RLIMIT_NPROC)
    if "--control" not in sys.argv:
        for process_id in process_ids:
            resource.prlimit(process_id, resource.RLIMIT_NPROC, (1, hard_limit))
    writer = subprocess.Popen(
        ["dd", "if=/dev/zero", f"of={cluster.get_path(1, 'frame')}", "bs=1M", "count=64"],
        stderr=subprocess.DEVNULL,
    )
    time.sleep(LIMIT_DURATION)
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(process_id, resource.RLIMIT_NPROC, (soft_limit, hard_limit))
    time.sleep(5)
    result = subprocess.run(
        ["cat", cluster.get_path(1, "asset")], capture_output=True, text=True, timeout=90
    )
    writer.wait(90)
    print(*read_file(f"{cluster.directory}/logs/node-1.log").decode().splitlines()[-5:], sep="\n")
    return result.stdout or result.stderr.strip().split(": ")[-1]


def run_in_namespace(
    scenario: Callable[[Cluster], str], is_unshared: Event, is_mapped: Event
) -> None:
    try:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWUSER | CLONE_NEWNS):
            raise OSError(ctypes.get_errno(), "unshare")
        is_unshared.set()
        is_mapped.wait(30)
        os.setresgid(0, 0, 0)
        os.setresuid(0, 0, 0)
        with Cluster(2) as cluster:
            actual = scenario(cluster)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    print(f"read on node 1 after the limit was lifted: expected 'data', actual {actual!r}")
    sys.exit(int(actual != "data"))


def main(scenario: Callable[[Cluster], str] = run_scenario) -> int:
    is_unshared, is_mapped = context.Event(), context.Event()
    child = context.Process(target=run_in_namespace, args=(scenario, is_unshared, is_mapped))
    child.start()
    if is_unshared.wait(30):
        for name in ("uid_map", "gid_map"):
            with contextlib.suppress(OSError), open(f"/proc/{child.pid}/{name}", "w") as file:
                file.write(ID_MAP)
        is_mapped.set()
    child.join()
    return child.exitcode


if __name__ == "__main__":
    exit_with_verdict(main)
