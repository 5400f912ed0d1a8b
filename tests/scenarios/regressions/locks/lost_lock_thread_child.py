"""A child that another thread of a former lock holder forks after the loss cannot write.

It has no descriptor of the lock file, and a subreaper that has reopened that file adopts it.
"""

import ctypes
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file
from node_log import wait_for_log_line

PR_SET_CHILD_SUBREAPER = 36
HOLDER_SOURCE = """
import contextlib, errno, fcntl, os, sys, threading, time
lock = os.open(f"{sys.argv[1]}/lock", os.O_RDONLY)
fcntl.flock(lock, fcntl.LOCK_EX)
parent_id = os.getpid()
def start_child():
    input("ready\\n")
    if os.fork() != 0:
        os._exit(0)
    while os.getppid() == parent_id:
        time.sleep(0.01)
    with contextlib.suppress(OSError):
        os.close(lock)
    try:
        os.mkdir(f"{sys.argv[1]}/directory")
        print("success", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
    os._exit(0)
threading.Thread(target=start_child).start()
"""


def main() -> int:
    with Cluster(2, arguments=("-o", "hard")) as cluster:
        write_file(lock_path := cluster.get_path(1, "lock"), b"")
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        command = [sys.executable, "-c", HOLDER_SOURCE, cluster.get_path(1)]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert holder.stdout.readline() == "ready\n", "the holder did not start"
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        wait_for_log_line(cluster, 1, b"has rejoined")
        with open(lock_path, "rb"):
            actual = holder.communicate("\n", timeout=60)[0].strip()
    print(f"mkdir by the child: expected=EIO {actual=}")
    return int(actual != "EIO")


if __name__ == "__main__":
    exit_with_verdict(main)
