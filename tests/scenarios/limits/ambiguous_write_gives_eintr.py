"""An uninspectable pwrite beside another node's extension can give EINTR, and can be repeated.

Two nodes write alternate records of one file at fixed offsets. No signal is sent.
"""

import ctypes
import errno
import multiprocessing
import os
import time
from collections import Counter

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file
from pid_namespace import mount_node

RECORD_COUNT, RECORD_SIZE, MAX_ATTEMPT_COUNT = 1000, 16, 50
libc = ctypes.CDLL(None, use_errno=True)
barrier = multiprocessing.Barrier(2)


def write_records(path: str, first_index: int) -> Counter[str]:
    """Calls pwrite through ctypes, because os.pwrite repeats a call after EINTR."""
    descriptor, errors = os.open(path, os.O_WRONLY), Counter()
    for index in range(first_index, RECORD_COUNT, 2):
        barrier.wait(60)
        time.sleep(0 if first_index else index % 20 / 20000)
        offset = ctypes.c_long(index * RECORD_SIZE)
        for _ in range(MAX_ATTEMPT_COUNT):
            if libc.pwrite(descriptor, b"%015d\n" % index, RECORD_SIZE, offset) == RECORD_SIZE:
                break
            errors[errno.errorcode[ctypes.get_errno()]] += 1
        else:
            errors[f"unwritten after {MAX_ATTEMPT_COUNT} attempts"] += 1
    os.close(descriptor)
    return errors


def write_alternately() -> tuple[bool, list[Counter[str]]]:
    with Cluster(1) as cluster, mount_node(cluster, is_traced=False) as mountpoint:
        write_file(path := cluster.get_path(0, "table"), b"")
        with multiprocessing.get_context("fork").Pool(2) as pool:
            results = pool.starmap(write_records, [(f"{mountpoint}/table", 0), (path, 1)])
        is_intact = read_file(path) == b"".join(b"%015d\n" % index for index in range(RECORD_COUNT))
    return is_intact, results


def main() -> int:
    is_intact, results = write_alternately()
    print(f"{is_intact=}; errors: expected only EINTR on the first node, actual {results}")
    return int(not is_intact or bool(results[0].keys() - {"EINTR"} or results[1]))


if __name__ == "__main__":
    exit_with_verdict(main)
