"""setxattr returns after another node has extended the file, whatever /proc shows of a past caller.

Its permission check holds the kernel's lock on the inode, and so blocks the proof that an earlier
chmod has finished. At first the daemon is in its own PID namespace. Then the file
has a reader, and setxattr waits while the daemon restarts and the other node keeps appending.
"""

import multiprocessing
import os
import signal
import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from pid_namespace import mount_node

TIMEOUT, ATTRIBUTE_TIMEOUT = 40, 2
JOB_SOURCE = "import os, sys; os.setxattr(sys.argv[1], 'user.state', b'done')"


def start_setxattr(path: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen([sys.executable, "-c", JOB_SOURCE, path])


def wait_for_exit(job: subprocess.Popen[bytes]) -> int | None:
    try:
        return job.wait(TIMEOUT)
    except subprocess.TimeoutExpired:
        job.kill()
        return None


def run_with_hidden_caller(cluster: ControlledCluster) -> int | None:
    with mount_node(cluster, is_traced=False) as mountpoint:
        write_file(f"{mountpoint}/hidden", b"a" * 100)
        os.chmod(f"{mountpoint}/hidden", 0o644)
        write_file(cluster.get_path(1, "hidden"), b"b" * 100, "ab")
        return wait_for_exit(start_setxattr(f"{mountpoint}/hidden"))


def append_records(path: str) -> None:
    with open(path, "ab", buffering=0) as file:
        while True:
            file.write(b"b" * 100)
            time.sleep(0.002)


def run_with_reader(cluster: ControlledCluster) -> int | None:
    path = cluster.get_path(0, "read")
    write_file(path, b"a" * 100)
    daemon_id = cluster.wait_until_healthy()[0]["pid"]
    with open(path, "rb") as file:
        reader = subprocess.Popen(["sleep", "infinity"], stdin=file)
    appender = multiprocessing.Process(target=append_records, args=(cluster.get_path(1, "read"),))
    try:
        os.chmod(path, 0o644)
        time.sleep(ATTRIBUTE_TIMEOUT)
        os.kill(daemon_id, signal.SIGSTOP)
        # A lookup would wait for the rejoin without the lock.
        job = start_setxattr(f"/proc/{reader.pid}/fd/0")
        appender.start()
        time.sleep(1)
        os.kill(daemon_id, signal.SIGKILL)
        return wait_for_exit(job)
    finally:
        reader.kill()
        appender.kill()


def main() -> int:
    with ControlledCluster(2) as cluster:
        statuses = (run_with_hidden_caller(cluster), run_with_reader(cluster))
    print(f"exit statuses of setxattr within {TIMEOUT} s: expected=(0, 0) actual={statuses}")
    return int(statuses != (0, 0))


if __name__ == "__main__":
    exit_with_verdict(main)
