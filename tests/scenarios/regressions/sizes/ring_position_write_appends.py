"""An io_uring write at the file position of a registered file goes to that position.

Two nodes write alternate records of a shared file with lseek and offset -1, one request at a time.
Before each, they append to a private log with RWF_APPEND. --control passes the offset explicitly.
A write that is refused with EINTR is repeated.
"""

import ctypes
import errno
import multiprocessing
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file
from io_uring import IORING_OP_WRITE, IORING_OP_WRITEV, SYS_IO_URING_REGISTER, Ring, libc

RECORD_COUNT, RECORD_SIZE = 600, 8
IORING_REGISTER_FILES, IOSQE_FIXED_FILE = 2, 1
barrier = multiprocessing.Barrier(2, timeout=60)


def write_records(directory: str, node: int) -> dict[int, bytes]:
    data_file = os.open(f"{directory}/data", os.O_WRONLY)
    log_file = os.open(f"{directory}/log{node}", os.O_WRONLY | os.O_CREAT)
    ring, files = Ring(), (ctypes.c_int * 2)(data_file, log_file)
    status = libc.syscall(SYS_IO_URING_REGISTER, ring.descriptor, IORING_REGISTER_FILES, files, 2)
    assert status == 0, "io_uring_register failed"

    message = ctypes.create_string_buffer(b"next record")
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(message), len(message))
    records = {}
    for index in range(node, RECORD_COUNT, 2):
        source = (ctypes.addressof(vector), 1)
        ring.submit_entry(IORING_OP_WRITEV, IOSQE_FIXED_FILE, 1, 0, *source, os.RWF_APPEND)
        ring.wait_for_result()
        position = os.lseek(data_file, index * RECORD_SIZE, os.SEEK_SET)
        offset = position if "--control" in sys.argv else 2**64 - 1
        buffer = ctypes.create_string_buffer(record := b"%07d\n" % index)
        source = (ctypes.addressof(buffer), RECORD_SIZE)
        barrier.wait()
        for _ in range(2):  # The other node extends the file once per round.
            ring.submit_entry(IORING_OP_WRITE, IOSQE_FIXED_FILE, 0, offset, *source, 0)
            if (result := ring.wait_for_result()) != -errno.EINTR:
                break
        if result == RECORD_SIZE:
            os.fsync(data_file)
            records[position] = record
    return records


def main() -> int:
    with Cluster(2) as cluster, multiprocessing.Pool(2) as pool:
        write_file(cluster.get_path(0, "data"), b"")
        results = pool.starmap(write_records, [(cluster.get_path(node), node) for node in (0, 1)])
        data = read_file(cluster.get_path(0, "data"))
    records = results[0] | results[1]
    loss_count = sum(not data.startswith(record, offset) for offset, record in records.items())
    print(f"misplaced records of {len(records)} fsynced writes: expected 0, actual {loss_count}")
    return int(loss_count > 0 or len(records) < RECORD_COUNT)


if __name__ == "__main__":
    exit_with_verdict(main)
