"""Two nodes that extend one file keep all records, although one writes through a mapping.

Each worker claims the next disjoint record. Those of node 1 write it with pwrite. Those of node 0
reserve it with posix_fallocate and store it to a shared mapping, which another process of that node
follows. All call fsync, and no fault is injected. The control sets the final size before they
start.
"""

import ctypes
import mmap
import multiprocessing
import os
import signal
import sys
import time
from collections.abc import Callable, Iterator
from multiprocessing.sharedctypes import Synchronized

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file

RECORD_SIZE, RECORD_COUNT, DURATION = 100, 600, 90
RECORD, FILE_SIZE = b"r" * RECORD_SIZE, RECORD_SIZE * RECORD_COUNT


def map_final_size(descriptor: int) -> int:
    """Calls libc, because the mmap module refuses a length beyond the end of the file."""
    function = ctypes.CDLL(None).mmap
    function.restype = ctypes.c_void_p
    return function(
        None,
        ctypes.c_size_t(FILE_SIZE),
        mmap.PROT_READ | mmap.PROT_WRITE,
        mmap.MAP_SHARED,
        descriptor,
        ctypes.c_long(0),
    )


def claim_offsets(next_offset: Synchronized) -> Iterator[int]:
    while True:
        with next_offset.get_lock():
            offset = next_offset.value
            next_offset.value += RECORD_SIZE
        if offset >= FILE_SIZE:
            return
        yield offset


def write_records(descriptor: int, next_offset: Synchronized, stored_offset: ctypes.c_long) -> None:
    for offset in claim_offsets(next_offset):
        os.pwrite(descriptor, RECORD, offset)


def store_records(descriptor: int, next_offset: Synchronized, stored_offset: ctypes.c_long) -> None:
    address = map_final_size(descriptor)
    for offset in claim_offsets(next_offset):
        os.posix_fallocate(descriptor, offset, RECORD_SIZE)
        ctypes.memmove(address + offset, RECORD, RECORD_SIZE)
        stored_offset.value = offset


def follow_records(
    descriptor: int, next_offset: Synchronized, stored_offset: ctypes.c_long
) -> None:
    address = map_final_size(descriptor)
    while next_offset.value < FILE_SIZE:
        if stored_offset.value > 0:
            ctypes.string_at(address + stored_offset.value, 1)
        time.sleep(0.0001)


def run_worker(function: Callable[..., object], path: str, *offsets: object) -> None:
    with open(path, "r+b") as file:
        function(file.fileno(), *offsets)
        os.fsync(file.fileno())


def count_zero_bytes(is_control: bool) -> int:
    jobs = [
        (store_records, 0),
        (store_records, 0),
        (follow_records, 0),
        (write_records, 1),
        (write_records, 1),
    ]
    with Cluster(2) as cluster:
        deadline = time.monotonic() + DURATION
        while time.monotonic() < deadline:
            write_file(cluster.get_path(0, "records"), bytes(FILE_SIZE if is_control else 0))
            offsets = multiprocessing.Value("q"), multiprocessing.RawValue("q")
            processes = [
                multiprocessing.Process(
                    target=run_worker,
                    daemon=True,
                    args=(function, cluster.get_path(node, "records"), *offsets),
                )
                for function, node in jobs
            ]
            for process in processes:
                process.start()
            for process in processes:
                process.join(60)
            exit_codes = [process.exitcode for process in processes]
            zero_count = read_file(cluster.get_path(1, "records")).count(0)
            print(f"zero_bytes={zero_count} of {FILE_SIZE} exit_codes={exit_codes}", flush=True)
            if set(exit_codes) - {
                0,
                -signal.SIGBUS,
            }:  # A store that raises SIGBUS leaves zeros too.
                raise RuntimeError(f"a worker failed: exit_codes={exit_codes}")
            if zero_count:
                return zero_count
    return 0


def main() -> int:
    zero_count = count_zero_bytes("--control" in sys.argv)
    print(f"fsynced bytes that were replaced by zeros: expected=0 actual={zero_count}")
    return int(zero_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
