"""A process that lost its file lock cannot write, even after its parent has opened the lock file.

A worker on node 0 holds a flock. Node 0 is paused, fenced and rejoins. Node 1 takes the lock and
fsyncs the output. The worker's parent probes the lock, as a dispatcher does. The worker, which
still believes that it holds the lock, then overwrites the output without an error. The control
omits the probe.
"""

import contextlib
import fcntl
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file

WORKER_SOURCE = """
import fcntl, os, sys
fcntl.flock(os.open(sys.argv[1], os.O_RDWR), fcntl.LOCK_EX)
print("locked", flush=True)
sys.stdin.readline()
try:
    descriptor = os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    os.write(descriptor, b"stale holder")
    os.fsync(descriptor)
    print("success")
except OSError as error:
    print(error.strerror)
"""


def probe_lock(path: str) -> None:
    with open(path, "rb") as file, contextlib.suppress(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def run_test(is_control: bool) -> tuple[str, bytes]:
    with Cluster(3) as cluster:
        write_file(cluster.get_path(1, "frame.lock"), b"")
        worker = subprocess.Popen(
            [
                sys.executable,
                "-c",
                WORKER_SOURCE,
                cluster.get_path(0, "frame.lock"),
                cluster.get_path(0, "frame"),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        if worker.stdout.readline() != "locked\n":
            raise RuntimeError("the worker did not acquire the lock")
        cluster.control_node(0, "pause")
        with open(cluster.get_path(1, "frame.lock"), "rb") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            write_file(cluster.get_path(1, "frame"), b"current holder")
            cluster.control_node(0, "resume")
            cluster.wait_until_healthy()
            if not is_control:
                probe_lock(cluster.get_path(0, "frame.lock"))
            worker_result = worker.communicate("\n", timeout=60)[0].strip()
            return worker_result, read_file(cluster.get_path(2, "frame"))


def main() -> int:
    worker_result, content = run_test("--control" in sys.argv)
    print(
        f"output while node 1 holds the lock: expected={b'current holder'} actual={content} "
        f"(write of the former holder: {worker_result})"
    )
    return int(content != b"current holder")


if __name__ == "__main__":
    exit_with_verdict(main)
