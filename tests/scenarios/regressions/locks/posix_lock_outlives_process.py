"""A POSIX lock whose fcntl fails with EBADF is not held.

A thread of a child waits for the lock, and the child closes that inherited descriptor meanwhile.
The same calls on tmpfs give the expected result. --control closes after the wait has ended.
"""

import contextlib
import fcntl
import os
import sys
import threading
import time

from fault_cluster import Cluster, exit_with_verdict

IS_CONTROL = "--control" in sys.argv
SYS_FCNTL = {"x86_64": "72", "aarch64": "25"}[os.uname().machine]


def wait_for_lock(descriptor: int) -> None:
    with contextlib.suppress(OSError):
        fcntl.lockf(descriptor, fcntl.LOCK_EX)


def is_in_fcntl(thread: threading.Thread) -> bool:
    with open(f"/proc/self/task/{thread.native_id}/syscall") as file:
        return file.read().split()[0] == SYS_FCNTL


def run_child(descriptor: int, ready_pipe: int) -> None:
    thread = threading.Thread(target=wait_for_lock, args=(descriptor,))
    thread.start()
    while not is_in_fcntl(thread):
        time.sleep(0.01)
    if not IS_CONTROL:
        os.close(descriptor)
    os.write(ready_pipe, b"1")
    thread.join()


def is_locked_after_exit(child_path: str, parent_path: str) -> bool:
    with open(parent_path, "wb") as holder, open(child_path, "wb") as inherited:
        fcntl.lockf(holder, fcntl.LOCK_EX)
        read_end, write_end = os.pipe()
        if (child := os.fork()) == 0:
            try:
                run_child(inherited.fileno(), write_end)
            finally:
                os._exit(0)
        os.close(write_end)
        if not os.read(read_end, 1):
            raise RuntimeError("the child exited before it waited for the lock")
        fcntl.lockf(holder, fcntl.LOCK_UN)
        os.waitpid(child, 0)
        try:
            fcntl.lockf(holder, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        return False


def run_test() -> int:
    with Cluster(2) as cluster:
        local_path = f"{cluster.directory}/local_file"
        expected = is_locked_after_exit(local_path, local_path)
        actual = is_locked_after_exit(cluster.get_path(0, "file"), cluster.get_path(1, "file"))
    print(f"locked after the exit: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
