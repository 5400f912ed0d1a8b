"""Scattered stores to a sparse mapped file stall another node's stat for less than 30 s.

Node 0 stores one byte to each of up to 12,000 random pages (47 MiB) of a new sparse file. Node 1
then calls stat. The control stores to as many consecutive pages.
"""

import mmap
import os
import random
import sys

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time

FILE_SIZE, PAGE_SIZE, PAGE_COUNT = 384 * MIB, 4096, 12_000
STORE_TIMEOUT, STALL_LIMIT = 70, 30


def measure_stall(is_control: bool) -> float:
    pages = (
        range(PAGE_COUNT)
        if is_control
        else random.Random(1).sample(range(FILE_SIZE // PAGE_SIZE), PAGE_COUNT)
    )
    with Cluster(2) as cluster, open(cluster.get_path(0, "grid"), "w+b") as file:
        file.truncate(FILE_SIZE)
        with mmap.mmap(file.fileno(), FILE_SIZE) as mapping:
            start_time = get_time()
            for store_count, page in enumerate(pages, 1):  # noqa: B007
                mapping[page * PAGE_SIZE] = 1
                if get_time() - start_time > STORE_TIMEOUT:
                    break
            print(f"store_count={store_count} duration={get_time() - start_time:.1f} s", flush=True)
            start_time = get_time()
            os.stat(cluster.get_path(1, "grid"))
            return get_time() - start_time


def main() -> int:
    stall_duration = measure_stall("--control" in sys.argv)
    print(
        f"duration of stat on node 1: expected=at most {STALL_LIMIT} s "
        f"actual={stall_duration:.1f} s"
    )
    return int(stall_duration > STALL_LIMIT)


if __name__ == "__main__":
    exit_with_verdict(main)
