"""The orphaned descendants of a process that has lost a file lock cannot change the volume.

A job on node 1 loses its lock in an eviction under release 1.3.1. The node is upgraded live, and
its new daemon crashes at once. While no daemon runs, a child of the job starts a detached writer.
--control waits 3 s between the upgrade and the crash.
"""

import fcntl
import os
import signal
import subprocess
import sys
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from node_log import wait_for_log_line
from releases import PREVIOUS_BINARY

HOLDER_SOURCE = """
import fcntl, os, subprocess, sys
fcntl.flock(os.open(sys.argv[1], os.O_RDONLY), fcntl.LOCK_EX)
subprocess.run(sys.argv[2:])
"""
CHILD_SOURCE = """
import os, sys
print(flush=True)
input()
if os.fork() == 0:
    if os.fork() == 0:
        input()
        try:
            with open(sys.argv[1], "r+b", buffering=0) as result:
                result.write(b"old")
        finally:
            print(flush=True)
    os._exit(0)
os.wait()
print(flush=True)
"""


def run_step(job: subprocess.Popen[bytes]) -> None:
    job.stdin.write(b"\n")
    job.stdout.readline()


def main() -> int:
    with Cluster(2, arguments=["--binary", PREVIOUS_BINARY]) as cluster:
        write_file(cluster.get_path(0, "lock"), b"")
        child = [sys.executable, "-c", CHILD_SOURCE, cluster.get_path(1, "result")]
        command = [sys.executable, "-c", HOLDER_SOURCE, cluster.get_path(1, "lock"), *child]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        job = subprocess.Popen(command, bufsize=0, **pipes)
        job.stdout.readline()
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        wait_for_log_line(cluster, 1, b"has rejoined")
        with open(cluster.get_path(0, "lock")) as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            write_file(cluster.get_path(0, "result"), b"new")
            run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", BINARY)
            time.sleep(3 if "--control" in sys.argv else 0)
            daemon_pid = cluster.get_status(1)["pid"]
            os.kill(daemon_pid, signal.SIGSTOP)  # Delays the restart, as a core dump does.
            run_step(job)
            os.kill(daemon_pid, signal.SIGKILL)
            cluster.wait_until_healthy()
            run_step(job)
            content = read_file(cluster.get_path(0, "result"))
        job.wait()
    print(f"result of the new lock holder: expected={b'new'} actual={content}")
    return int(content != b"new")


if __name__ == "__main__":
    exit_with_verdict(main)
