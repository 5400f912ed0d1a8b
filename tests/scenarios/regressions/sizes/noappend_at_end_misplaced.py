"""An RWF_NOAPPEND write at the cached size keeps its offset while another node extends the file.

Two nodes write alternating records at fixed offsets. --control omits O_APPEND from the opens.
"""

import concurrent.futures
import os
import sys
import threading

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv
RWF_NOAPPEND = 0x20
RECORD_SIZE = 100
FILE_COUNT = 200
RECORDS = [b"a" * RECORD_SIZE, b"b" * RECORD_SIZE]


def write_record(path: str, index: int, barrier: threading.Barrier) -> None:
    descriptor = os.open(path, os.O_WRONLY | (0 if IS_CONTROL else os.O_APPEND))
    try:
        barrier.wait(timeout=30)
        os.pwritev(descriptor, [RECORDS[index]], index * RECORD_SIZE, RWF_NOAPPEND)
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def run_test() -> int:
    wrong_contents = []
    barrier = threading.Barrier(2)
    with Cluster(2) as cluster, concurrent.futures.ThreadPoolExecutor(2) as pool:
        for index in range(FILE_COUNT):
            paths = [cluster.get_path(node, f"file{index}") for node in range(2)]
            write_file(paths[1], b"")
            list(pool.map(write_record, paths, range(2), [barrier] * 2))
            if (content := read_file(paths[1])) != b"".join(RECORDS):
                wrong_contents.append(content[::RECORD_SIZE])
    print(f"{len(wrong_contents)} of {FILE_COUNT} files differ from b'ab': {set(wrong_contents)}")
    return int(bool(wrong_contents))


if __name__ == "__main__":
    exit_with_verdict(run_test)
