"""sendfile() returns no zeros in place of a record that is being appended.

On one node, a process appends to a log, another follows it with sendfile, and a third calls fstat,
which raises the cached size. A second node has the log open, so each append waits for that node.
"""

import multiprocessing
import os
import time
from collections.abc import Callable

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, write_file

DURATION, RECORD = 10, b"record\n"


def append_record(descriptor: int) -> None:
    os.write(descriptor, RECORD)
    time.sleep(0.005)


def repeat_call(path: str, function: Callable[[int], object]) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        function(descriptor)


def run_test() -> int:
    offset = 0
    with Cluster(2) as cluster:
        path, target = cluster.get_path(0, "log"), os.memfd_create("copy")
        write_file(path, RECORD)
        workers = [
            multiprocessing.Process(target=repeat_call, args=(path, function), daemon=True)
            for function in (append_record, os.fstat)
        ]
        for worker in workers:
            worker.start()
        deadline = get_time() + DURATION
        with open(path, "rb") as log, open(cluster.get_path(1, "log"), "rb"):
            while get_time() < deadline:
                offset += os.sendfile(target, log.fileno(), offset, MIB)
        for worker in workers:
            worker.kill()
            worker.join()
        zero_count = os.pread(target, offset, 0).count(0)
    assert offset > len(RECORD), f"the follower has copied only {offset} bytes"
    print(f"zeros among {offset} copied bytes: expected 0, actual {zero_count}")
    return int(zero_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
