"""The appends that follow one of over 5 s are atomic, through the same descriptor or another.

The buffer is aligned, so the last request of each call is full. The other node polls the size.
--control omits the slow append.
"""

import mmap
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import MIB, ControlledCluster, exit_with_verdict, write_file

FIRST_SIZE, RECORD_SIZE, RECORD_COUNT = 0 if "--control" in sys.argv else 128 * MIB, 3 * MIB, 6
BUFFER = memoryview(mmap.mmap(-1, 128 * MIB, flags=mmap.MAP_PRIVATE))


def append_records(path: str, writer_count: int) -> None:
    descriptors = [os.open(path, os.O_WRONLY | os.O_APPEND) for _ in range(writer_count)]
    threads = [ThreadPoolExecutor(1) for _ in descriptors]
    for index, size in enumerate([FIRST_SIZE] + [RECORD_SIZE] * RECORD_COUNT):
        writer = index % writer_count
        call = threads[writer].submit(os.write, descriptors[writer], BUFFER[:size])
        assert call.result() == size, "the write was short"
    for descriptor in descriptors:
        os.close(descriptor)


def count_partial_records(cluster: ControlledCluster, writer_count: int) -> int:
    name, partial_records = f"log{writer_count}", set()
    write_file(cluster.get_path(0, name), b"")
    with ThreadPoolExecutor(1) as executor:
        call = executor.submit(append_records, cluster.get_path(0, name), writer_count)
        while not call.done():
            size = os.stat(cluster.get_path(1, name)).st_size
            index, remainder = divmod(size - FIRST_SIZE, RECORD_SIZE)
            if index >= 0 and remainder > 0:
                partial_records.add(index)
        call.result()
    return len(partial_records)


def main() -> int:
    with ControlledCluster(2, arguments=["--disk-latency", "30ms"]) as cluster:
        actual = [count_partial_records(cluster, writer_count) for writer_count in (1, 2)]
    print(f"partly visible appends with 1 and 2 writers: expected=[0, 0] {actual=}")
    return int(any(actual))


if __name__ == "__main__":
    exit_with_verdict(main)
