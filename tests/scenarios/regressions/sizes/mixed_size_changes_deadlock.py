"""Stores, truncations, appends, seeks and copies of one small file neither hang nor fail.

Each of three nodes runs one process of each kind. Every store goes to the last page, and must stay.
"""

import mmap
import multiprocessing
import os
import random
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, write_file

HEADER_SIZE, DURATION, TIMEOUT = 100, 8, 40
OPEN_FLAGS = {
    "store": os.O_RDWR,
    "truncate": os.O_RDWR,
    "append": os.O_WRONLY | os.O_APPEND,
    "seek": os.O_RDWR,
    "copy": os.O_RDONLY,
}


def repeat_call(kind: str, node: int, path: str, deadline: float, tail_sizes: list[int]) -> None:
    descriptor, target = os.open(path, OPEN_FLAGS[kind]), os.open(os.devnull, os.O_WRONLY)
    header = mmap.mmap(descriptor, HEADER_SIZE) if kind == "store" else bytearray()
    value = 0
    while get_time() < deadline:
        if kind == "store":
            assert header[node] == value, f"{node=} has lost the store of {value=}"
            header[node] = value = (value + 1) % 256
        elif kind == "truncate":
            os.ftruncate(descriptor, HEADER_SIZE + random.choice(tail_sizes))
            time.sleep(0.01)
        elif kind == "append":
            os.write(descriptor, b"frame finished.\n")
        elif kind == "seek":
            assert HEADER_SIZE <= os.lseek(descriptor, 0, os.SEEK_END) < MIB
            assert HEADER_SIZE <= os.stat(path).st_size < MIB
        else:
            assert os.sendfile(target, descriptor, 0, MIB) >= HEADER_SIZE
        time.sleep(random.uniform(0, 0.002))


def main(tail_sizes: list[int]) -> int:
    with Cluster(3) as cluster:
        write_file(cluster.get_path(0, "log"), bytes(HEADER_SIZE))
        deadline, jobs = get_time() + DURATION, []
        for node in range(3):
            for kind in OPEN_FLAGS:
                arguments = (kind, node, cluster.get_path(node, "log"), deadline, tail_sizes)
                jobs.append(multiprocessing.Process(target=repeat_call, args=arguments))
                jobs[-1].start()
        for job in jobs:
            job.join(deadline + TIMEOUT - get_time())
        exit_codes = [job.exitcode for job in jobs]
        for job in jobs:
            job.kill()
        print(f"exit codes: expected only 0, actual {exit_codes}")
    return int(set(exit_codes) != {0})


if __name__ == "__main__":
    exit_with_verdict(lambda: main(tail_sizes=[0]))
