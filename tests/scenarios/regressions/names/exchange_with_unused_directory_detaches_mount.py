"""A mount survives another node's exchange of its parent with an unused directory elsewhere.

A local rename between two other directories delays the moves of the dentries, and the kernel
forgets the unused directory and its parent meanwhile. --control omits that rename.
"""

import ctypes
import os
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, write_file
from regressions.names.locked_parent_detaches_mount import WRITER_SOURCE

AT_FDCWD, RENAME_EXCHANGE = -100, 2


def main() -> int:
    with Cluster(1, arguments=("-o", "hard")) as inputs, Cluster(2) as cluster:
        write_file(inputs.get_path(0, "source"), b"x" * 8192)
        inputs.control_node(0, "stop")  # Empties the cache.
        inputs.control_node(0, "start")
        for name in ("left/job/cache", "right/unused", "logs", "archive"):
            os.makedirs(cluster.get_path(0, name))
        write_file(log := cluster.get_path(1, "logs/log"), b"data")
        mountpoint = cluster.get_path(1, "left/job/cache")
        subprocess.run(["mount", "-t", "tmpfs", "cache", mountpoint], check=True)
        os.stat(cluster.get_path(1, "right/unused"))
        command = [sys.executable, "-c", WRITER_SOURCE, inputs.get_path(0, "source"), log]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        callers = [subprocess.Popen(command, **pipes)]
        callers[0].stdout.readline()
        inputs.inject_fault("pause-disk", "--duration", "1s")
        callers[0].stdin.write(b"\n")
        time.sleep(0.2)
        if "--control" not in sys.argv:
            callers.append(subprocess.Popen(["mv", "-T", log, cluster.get_path(1, "archive/log")]))
        time.sleep(0.3)
        source, target = (
            cluster.get_path(0, name).encode() for name in ("left/job", "right/unused")
        )
        result = ctypes.CDLL(None).renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_EXCHANGE)
        assert result == 0, "the exchange failed"
        for caller in callers:
            caller.wait(60)
        time.sleep(2)
        actual = os.path.ismount(mountpoint := cluster.get_path(1, "right/unused/cache"))
        subprocess.run(["umount", "--quiet", mountpoint])
    print(f"is mounted: expected=True {actual=}")
    return int(not actual)


if __name__ == "__main__":
    exit_with_verdict(main)
