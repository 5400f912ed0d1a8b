"""An io_uring RWF_APPEND to a registered file overwrites no append of another node.

Each of two nodes rewrites a private data file and appends a record to a shared log, through one
ring and one request at a time. --control uses descriptors instead of registered files.
"""

import ctypes
import multiprocessing
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file
from io_uring import IORING_OP_WRITE, SYS_IO_URING_REGISTER, Ring, libc

IS_CONTROL = "--control" in sys.argv
RECORD_COUNT, DATA_SIZE = 300, 65536
IORING_REGISTER_FILES, IOSQE_FIXED_FILE = 2, 1


def append_records(directory: str, node: int) -> list[bytes]:
    data_file = os.open(f"{directory}/data{node}", os.O_WRONLY | os.O_CREAT)
    log_file = os.open(f"{directory}/log", os.O_WRONLY)
    ring, files = Ring(), (ctypes.c_int * 2)(data_file, log_file)
    status = libc.syscall(SYS_IO_URING_REGISTER, ring.descriptor, IORING_REGISTER_FILES, files, 2)
    assert status == 0, "io_uring_register failed"

    def write_data(file_index: int, data: bytes, flags: int) -> bool:
        buffer = ctypes.create_string_buffer(data)
        target = (0, files[file_index]) if IS_CONTROL else (IOSQE_FIXED_FILE, file_index)
        ring.submit_entry(IORING_OP_WRITE, *target, 0, ctypes.addressof(buffer), len(data), flags)
        return ring.wait_for_result() == len(data)

    records = []
    for index in range(RECORD_COUNT):
        write_data(0, bytes(DATA_SIZE), 0)
        if write_data(1, record := b"%d %06d\n" % (node, index), os.RWF_APPEND):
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
