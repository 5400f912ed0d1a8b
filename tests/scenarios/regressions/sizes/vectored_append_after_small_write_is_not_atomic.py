"""A vectored append of 8 MiB is atomic, also right after a small append of the same node.

Each of the 128 buffers has 64 KiB, so the first request is full. The small append has its own
descriptor, so the position shows nothing. The other node polls the size. --control omits it.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import KIB, Cluster, exit_with_verdict, write_file

BUFFERS = [bytes(64 * KIB)] * 128
BODY_SIZE, RECORD_COUNT = sum(map(len, BUFFERS)), 20
HEADER = b"" if "--control" in sys.argv else bytes(100)


def append_records(path: str) -> None:
    descriptor, header_descriptor = (os.open(path, os.O_WRONLY | os.O_APPEND) for _ in range(2))
    for _ in range(RECORD_COUNT):
        os.write(header_descriptor, HEADER)
        assert os.writev(descriptor, BUFFERS) == BODY_SIZE, "the write was short"
    os.close(descriptor)
    os.close(header_descriptor)


def main() -> int:
    partial_records = set()
    with Cluster(2) as cluster, ThreadPoolExecutor(1) as executor:
        write_file(cluster.get_path(0, "log"), b"")
        with open(cluster.get_path(1, "log"), "rb", buffering=0) as reader:
            call = executor.submit(append_records, cluster.get_path(0, "log"))
            while not call.done():
                size = os.fstat(reader.fileno()).st_size
                index, remainder = divmod(size, len(HEADER) + BODY_SIZE)
                if remainder > len(HEADER):
                    partial_records.add(index)
            call.result()
    print(f"partly visible appends of {RECORD_COUNT}: expected 0, actual {len(partial_records)}")
    return int(bool(partial_records))


if __name__ == "__main__":
    exit_with_verdict(main)
