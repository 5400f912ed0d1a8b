"""The child of a process that has lost its range lock cannot overwrite the new holder's data.

The child, which inherits no POSIX lock, tries its inherited descriptor and a new one.
"""

import fcntl
import os
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from node_log import wait_for_log_line

HOLDER_SOURCE = """
import contextlib, fcntl, os, sys
inherited = os.open(sys.argv[1], os.O_RDWR)
fcntl.lockf(inherited, fcntl.LOCK_EX, 3)
if os.fork() != 0:
    sys.exit(os.wait()[1])
input("ready\\n")
with contextlib.suppress(OSError):
    os.pwrite(inherited, b"old", 0)
with contextlib.suppress(OSError):
    os.pwrite(os.open(sys.argv[1], os.O_RDWR), b"old", 0)
"""


def main() -> int:
    with Cluster(2, arguments=("-o", "hard")) as cluster:
        write_file(cluster.get_path(0, "table"), b"")
        command = [sys.executable, "-c", HOLDER_SOURCE, cluster.get_path(1, "table")]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert holder.stdout.readline() == "ready\n", "the holder did not start"
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        wait_for_log_line(cluster, 1, b"has rejoined")
        with open(cluster.get_path(0, "table"), "r+b") as table:
            fcntl.lockf(table, fcntl.LOCK_EX, 3)
            os.pwrite(table.fileno(), b"new", 0)
            holder.communicate("\n", timeout=60)
        assert holder.returncode == 0, f"the holder exited with {holder.returncode}"
        actual = read_file(cluster.get_path(0, "table"))
    print(f"content: expected=b'new' {actual=}")
    return int(actual != b"new")


if __name__ == "__main__":
    exit_with_verdict(main)
