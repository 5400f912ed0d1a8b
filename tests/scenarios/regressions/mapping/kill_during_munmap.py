"""The death of a node during the munmap of a small file keeps all of its stores or none.

The jobs call munmap 10 ms apart, so that the kill hits each at another stage.
"""

import mmap
import multiprocessing
import time
from multiprocessing.synchronize import Barrier

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file
from shared_mapping import map_file, unmap_file

SIZE, STRIDE, JOB_COUNT, INTERVAL = 4 * MIB, 2 * mmap.PAGESIZE, 16, 0.01


def store_pages(path: str, delay: float, barrier: Barrier) -> None:
    write_file(path, bytes(SIZE))
    with open(path, "r+b") as file:
        mapping = map_file(file.fileno(), SIZE)
    for offset in range(0, SIZE, STRIDE):
        mapping[offset] = 1
    barrier.wait(120)
    time.sleep(delay)
    unmap_file(mapping)


def main() -> int:
    with Cluster(2, arguments=["--disk-latency", "20ms"]) as cluster:
        barrier = multiprocessing.Barrier(JOB_COUNT + 1)
        for index in range(JOB_COUNT):
            arguments = (cluster.get_path(1, str(index)), index * INTERVAL, barrier)
            multiprocessing.Process(target=store_pages, args=arguments, daemon=True).start()
        barrier.wait(120)
        time.sleep(JOB_COUNT * INTERVAL)
        cluster.control_node(1, "kill")
        contents = [read_file(cluster.get_path(0, str(index))) for index in range(JOB_COUNT)]
    torn_count = sum(len(set(content[::STRIDE])) > 1 for content in contents)
    print(f"files with a part of their stores: expected 0, actual {torn_count}")
    return int(torn_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
