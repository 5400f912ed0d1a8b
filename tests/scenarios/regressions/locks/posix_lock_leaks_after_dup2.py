"""No POSIX lock stays if its fcntl fails because dup2 replaced the descriptor during the wait.

The new descriptor refers to the same file. --control closes the descriptor instead.
"""

import errno
import fcntl
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, read_file

IS_CONTROL = "--control" in sys.argv
SYS_FCNTL = {"x86_64": b"72", "aarch64": b"25"}[os.uname().machine]


def main() -> int:
    with (
        Cluster(2) as cluster,
        ThreadPoolExecutor(1) as pool,
        open(cluster.get_path(0, "file"), "wb") as holder,
        open(cluster.get_path(1, "file"), "wb") as original,
        open(cluster.get_path(1, "file"), "wb") as replacement,
    ):
        fcntl.lockf(holder, fcntl.LOCK_EX)
        descriptor = os.dup(original.fileno())
        thread_id = pool.submit(threading.get_native_id).result()
        call = pool.submit(fcntl.lockf, descriptor, fcntl.LOCK_EX)
        while read_file(f"/proc/self/task/{thread_id}/syscall").split()[0] != SYS_FCNTL:
            time.sleep(0.01)
        time.sleep(0.5)
        if IS_CONTROL:
            os.close(descriptor)
        else:
            os.dup2(replacement.fileno(), descriptor)
        fcntl.lockf(holder, fcntl.LOCK_UN)
        error = call.exception(60)
        assert error and error.errno == errno.EBADF, f"fcntl: expected EBADF, actual {error}"
        time.sleep(2)
        try:
            fcntl.lockf(holder, fcntl.LOCK_EX | fcntl.LOCK_NB)
            is_locked = False
        except BlockingIOError:
            is_locked = True
        if not IS_CONTROL:
            os.close(descriptor)
    print(f"locked after fcntl has failed with EBADF: expected False, actual {is_locked}")
    return int(is_locked)


if __name__ == "__main__":
    exit_with_verdict(main)
