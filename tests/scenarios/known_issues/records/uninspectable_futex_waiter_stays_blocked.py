"""A process-shared semaphore wakes an uninspectable waiter on another node.

--control runs the daemon in the PID namespace of the waiter.
"""

import mmap
import multiprocessing
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, write_file
from pid_namespace import mount_node
from regressions.mapping.remote_semaphore_post_ignored import TIMEOUT, call_semaphore


def main() -> int:
    with Cluster(1) as cluster, mount_node(cluster, "--control" in sys.argv) as mountpoint:
        path = cluster.get_path(0, "semaphore")
        write_file(path, bytes(mmap.PAGESIZE))
        call_semaphore(path, "sem_init", 1, 0)
        arguments = (f"{mountpoint}/semaphore", "sem_wait")
        waiter = multiprocessing.Process(target=call_semaphore, args=arguments, daemon=True)
        waiter.start()
        time.sleep(2)
        call_semaphore(path, "sem_post")
        waiter.join(TIMEOUT)
        actual = waiter.exitcode
        waiter.kill()
        waiter.join()
    print(f"exit status of the waiter {TIMEOUT} s after sem_post: expected=0 {actual=}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
