"""A waiting F_SETLKW gets its lock although another thread closes a duplicate of its descriptor."""

import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import Cluster, exit_with_verdict


def main() -> int:
    with (
        Cluster(2) as cluster,
        ThreadPoolExecutor(1) as pool,
        open(cluster.get_path(0, "file"), "wb") as holder,
        open(cluster.get_path(1, "file"), "wb") as waiter,
    ):
        fcntl.lockf(holder, fcntl.LOCK_EX)
        call = pool.submit(fcntl.lockf, waiter, fcntl.LOCK_EX)
        time.sleep(1)
        os.close(os.dup(waiter.fileno()))
        fcntl.lockf(holder, fcntl.LOCK_UN)
        error = call.exception(60)
        try:
            fcntl.lockf(holder, fcntl.LOCK_EX | fcntl.LOCK_NB)
            is_locked = False
        except BlockingIOError:
            is_locked = True
    print(f"error and lock state: expected (None, True), actual {(error, is_locked)}")
    return int(error is not None or not is_locked)


if __name__ == "__main__":
    exit_with_verdict(main)
