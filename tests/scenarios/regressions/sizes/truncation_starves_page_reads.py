"""After another node has truncated a log once, page faults on a node that appends to it succeed.

The first FIXED_SIZE bytes always exist. No call may fail or stall. --control omits the truncation.
"""

import mmap
import multiprocessing
import os
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, write_file

FIXED_SIZE, DURATION_S, MAX_STALL_S = 5000, 40, 10


def repeat_operation(path: str, operation: str) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND if operation == "append" else os.O_RDONLY)
    sink = os.open(os.devnull, os.O_WRONLY)
    if operation == "load":
        mapping = mmap.mmap(descriptor, FIXED_SIZE, prot=mmap.PROT_READ)
    deadline, max_stall = get_time() + DURATION_S, 0.0
    while (start_time := get_time()) < deadline:
        if operation == "append":
            os.write(descriptor, b"x")
        elif operation == "load":
            assert mapping[FIXED_SIZE - 1] == ord("x"), "the mapping has wrong data"
        elif operation == "sendfile":
            os.sendfile(sink, descriptor, 0, MIB)
        else:
            os.fstat(descriptor)
        max_stall = max(max_stall, get_time() - start_time)
        time.sleep(0.0001)
    print(f"longest {operation}: expected below {MAX_STALL_S} s, actual {max_stall:.1f} s")
    sys.exit(int(max_stall >= MAX_STALL_S))


def main() -> int:
    with Cluster(2) as cluster:
        write_file(path := cluster.get_path(0, "log"), b"x" * MIB)
        workers = [
            multiprocessing.Process(target=repeat_operation, args=(path, name), name=name)
            for name in ("append", "append", "load", "sendfile", "fstat")
        ]
        for worker in workers:
            worker.start()
        time.sleep(2)
        if "--control" not in sys.argv:
            os.truncate(cluster.get_path(1, "log"), FIXED_SIZE)
        for worker in workers:
            worker.join()
    failures = {worker.name: worker.exitcode for worker in workers if worker.exitcode}
    print(f"exit codes of failed workers: expected none, actual {failures}")
    return int(bool(failures))


if __name__ == "__main__":
    exit_with_verdict(main)
