"""An inotify watch stays on a file that another node moves away during a local unlink of its name.

On node 1, the unlink has found the file, and waits for its kernel lock behind a write whose buffer
is on a second volume with a paused disk. Node 0 renames the file and creates another under the old
name. --control omits the unlink.
"""

import contextlib
import ctypes
import os
import struct
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, write_file
from regressions.names.locked_parent_detaches_mount import WRITER_SOURCE

IN_DELETE_SELF = 0x400


def main() -> int:
    libc = ctypes.CDLL(None)
    with Cluster(1) as inputs, Cluster(2) as cluster:
        write_file(inputs.get_path(0, "source"), b"x" * 8192)
        inputs.control_node(0, "stop")  # Empties the cache.
        inputs.control_node(0, "start")
        write_file(cluster.get_path(0, "log"), b"data")
        path, watches = cluster.get_path(1, "log"), libc.inotify_init1(os.O_NONBLOCK)
        assert libc.inotify_add_watch(watches, path.encode(), IN_DELETE_SELF) >= 0, "no watch"
        command = [sys.executable, "-c", WRITER_SOURCE, inputs.get_path(0, "source"), path]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        callers = [subprocess.Popen(command, **pipes)]
        callers[0].stdout.readline()
        inputs.inject_fault("pause-disk", "--duration", "6s")
        callers[0].stdin.write(b"\n")
        time.sleep(0.5)
        if "--control" not in sys.argv:
            callers.append(subprocess.Popen(["unlink", path]))
        time.sleep(0.5)
        os.rename(cluster.get_path(0, "log"), cluster.get_path(0, "old log"))
        write_file(cluster.get_path(0, "log"), b"")
        for caller in callers:
            caller.wait(60)
        time.sleep(2)
        assert os.path.exists(cluster.get_path(0, "old log")), "the moved file is gone"
        events = b""
        with contextlib.suppress(BlockingIOError):
            events = os.read(watches, 4096)
        os.close(watches)
    actual = [hex(mask) for _, mask, _, _ in struct.iter_unpack("iIII", events)]
    print(f"events of the moved file: expected=[] {actual=}")
    return int(bool(actual))


if __name__ == "__main__":
    exit_with_verdict(main)
