"""A process-shared semaphore in a shared mapping wakes a waiter on another node.

--control posts from the node of the waiter.
"""

import ctypes
import mmap
import multiprocessing
import sys
import time

from fault_cluster import (
    KIB,
    Cluster,
    exit_with_verdict,
    write_file,
)

IS_CONTROL = "--control" in sys.argv
TIMEOUT = 35


def call_semaphore(path: str, function_name: str, *arguments: object) -> None:
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        assert getattr(ctypes.CDLL(None), function_name)(address, *arguments) == 0, (
            f"{function_name} failed"
        )


def run_test() -> int:
    with Cluster(2) as cluster:
        path = cluster.get_path(0, "semaphore")
        write_file(path, bytes(4 * KIB))
        call_semaphore(path, "sem_init", 1, 0)
        waiter = multiprocessing.Process(
            target=call_semaphore, args=(path, "sem_wait"), daemon=True
        )
        waiter.start()
        time.sleep(2)
        call_semaphore(cluster.get_path(0 if IS_CONTROL else 1, "semaphore"), "sem_post")
        waiter.join(TIMEOUT)
        is_blocked = waiter.is_alive()
        waiter.kill()
    print(f"waiter blocked {TIMEOUT} s after sem_post: expected False, actual {is_blocked}")
    return int(is_blocked)


if __name__ == "__main__":
    exit_with_verdict(run_test)
