"""No cached page keeps zeros after an append has taken its offset before a remote truncation.

Three nodes append and copy, and one of them truncates. A single sendfile can see zeros if the
kernel preempts it, so only those count that an immediate repetition sees too.
"""

import multiprocessing
import os
import random
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, write_file

HEADER, DURATION, TIMEOUT = b"h" * 100, 5, 40


def has_zeros(descriptor: int, copy: int) -> bool:
    os.lseek(copy, 0, os.SEEK_SET)
    return 0 in os.pread(copy, os.sendfile(copy, descriptor, 0, MIB), 0)


def count_wrong_copies(kind: str, path: str, deadline: float) -> int:
    descriptor = os.open(path, os.O_RDONLY if kind == "copy" else os.O_WRONLY | os.O_APPEND)
    copy, wrong_count = os.memfd_create("copy"), 0
    while get_time() < deadline:
        if kind == "truncate":
            os.ftruncate(descriptor, len(HEADER))
            time.sleep(0.005)
        elif kind == "append":
            os.write(descriptor, b"frame finished.\n")
        else:
            wrong_count += has_zeros(descriptor, copy) and has_zeros(descriptor, copy)
        time.sleep(random.uniform(0, 0.002))
    return wrong_count


def main() -> int:
    with Cluster(3) as cluster:
        write_file(cluster.get_path(0, "log"), HEADER)
        deadline = get_time() + DURATION
        kinds = [(kind, node) for node in range(3) for kind in ("append", "copy")]
        jobs = [
            (kind, cluster.get_path(node, "log"), deadline)
            for kind, node in [*kinds, ("truncate", 2)]
        ]
        with multiprocessing.Pool(len(jobs)) as pool:
            wrong_count = sum(pool.starmap_async(count_wrong_copies, jobs, 1).get(TIMEOUT))
    print(f"copies with persistent zeros: expected 0, actual {wrong_count}")
    return int(wrong_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
