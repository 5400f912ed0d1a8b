"""After `umount -l`, a remote truncation of a busy log raises no SIGBUS within the file size.

The first FIXED_SIZE bytes always exist. --control omits the unmount.
"""

import mmap
import multiprocessing
import os
import subprocess
import sys
import time
from multiprocessing.synchronize import Barrier

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, write_file

FIXED_SIZE, DURATION_S = 5000, 15
OPERATIONS = ("append", "append", "append", "load")


def repeat_operation(path: str, operation: str, barrier: Barrier) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND if operation == "append" else os.O_RDONLY)
    if operation == "load":
        mapping = mmap.mmap(descriptor, FIXED_SIZE, prot=mmap.PROT_READ)
    barrier.wait(30)
    deadline = get_time() + DURATION_S
    while get_time() < deadline:
        if operation == "append":
            os.write(descriptor, b"x")
        else:
            assert mapping[FIXED_SIZE - 1] == ord("x"), "the mapping has wrong data"
        time.sleep(0.0001)


def main() -> int:
    with Cluster(2) as cluster:
        write_file(path := cluster.get_path(0, "log"), b"x" * MIB)
        barrier = multiprocessing.Barrier(len(OPERATIONS) + 1)
        workers = [
            multiprocessing.Process(target=repeat_operation, args=(path, name, barrier), name=name)
            for name in OPERATIONS
        ]
        for worker in workers:
            worker.start()
        barrier.wait(30)
        if "--control" not in sys.argv:
            subprocess.run(["umount", "-l", cluster.get_path(0)], check=True)
        time.sleep(1)
        os.truncate(cluster.get_path(1, "log"), FIXED_SIZE)
        for worker in workers:
            worker.join()
    failures = {worker.name: worker.exitcode for worker in workers if worker.exitcode}
    print(f"exit codes of failed workers: expected none, actual {failures}")
    return int(bool(failures))


if __name__ == "__main__":
    exit_with_verdict(main)
