"""An io_uring RWF_APPEND whose submission entry is reused overwrites no append of another node.

Each of two nodes submits an append to a shared log, then 8 vectored writes to a private data file,
and then waits for all. The ring has 8 entries. --control submits only 7 vectored writes.
"""

import ctypes
import multiprocessing
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file
from io_uring import IORING_OP_WRITE, IORING_OP_WRITEV, SYS_IO_URING_REGISTER, Ring, libc

WRITE_COUNT = 7 if "--control" in sys.argv else 8
RECORD_COUNT, DATA_SIZE = 300, 8192
IORING_REGISTER_FILES, IOSQE_FIXED_FILE = 2, 1


def append_records(directory: str, node: int) -> list[bytes]:
    data_file = os.open(f"{directory}/data{node}", os.O_WRONLY | os.O_CREAT)
    log_file = os.open(f"{directory}/log", os.O_WRONLY)
    ring, files = Ring(), (ctypes.c_int * 2)(data_file, log_file)
    status = libc.syscall(SYS_IO_URING_REGISTER, ring.descriptor, IORING_REGISTER_FILES, files, 2)
    assert status == 0, "io_uring_register failed"

    data = ctypes.create_string_buffer(DATA_SIZE)
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(data), DATA_SIZE)
    records = []
    for index in range(RECORD_COUNT):
        buffer = ctypes.create_string_buffer(record := b"%d %06d\n" % (node, index))
        source = (ctypes.addressof(buffer), len(record))
        ring.submit_entry(IORING_OP_WRITE, IOSQE_FIXED_FILE, 1, 0, *source, os.RWF_APPEND)
        for offset in range(0, WRITE_COUNT * DATA_SIZE, DATA_SIZE):
            source = (ctypes.addressof(vector), 1)
            ring.submit_entry(IORING_OP_WRITEV, IOSQE_FIXED_FILE, 0, offset, *source, 0)
        if len(record) in [ring.wait_for_result() for _ in range(WRITE_COUNT + 1)]:
            os.fsync(log_file)
            records.append(record)
    return records


def main() -> int:
    with Cluster(2) as cluster, multiprocessing.Pool(2) as pool:
        write_file(cluster.get_path(0, "log"), b"")
        results = pool.starmap(append_records, [(cluster.get_path(node), node) for node in (0, 1)])
        lines = read_file(cluster.get_path(0, "log")).splitlines(keepends=True)
    records = results[0] + results[1]
    loss_count = len(set(records) - set(lines))
    print(f"lost records of {len(records)} fsynced appends: expected 0, actual {loss_count}")
    return int(loss_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
