"""An io_uring write that is refused with EINTR truncates no data, and succeeds when repeated.

Two nodes write alternate records of new files at fixed offsets with IORING_OP_WRITEV, and clear the
iovec after the submission, as IORING_FEAT_SUBMIT_STABLE permits. --control keeps the iovec.
"""

import ctypes
import errno
import multiprocessing
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file
from io_uring import IORING_OP_WRITE, IORING_OP_WRITEV, Ring

IS_CONTROL = "--control" in sys.argv
FILE_COUNT, RECORD_COUNT, RECORD_SIZE = 60, 8, 16
barrier = multiprocessing.Barrier(2)


def make_record(index: int) -> bytes:
    return b"%015d\n" % index


def write_records(directory: str, node: int, header_flags: int) -> list[int]:
    ring, results, header = Ring(), [], ctypes.create_string_buffer(make_record(0))
    for file_index in range(FILE_COUNT):
        descriptor = os.open(f"{directory}/{file_index}", os.O_WRONLY)
        if node == 0:
            address = ctypes.addressof(header)
            ring.submit_entry(IORING_OP_WRITE, 0, descriptor, 0, address, RECORD_SIZE, header_flags)
            results.append(ring.wait_for_result())
        barrier.wait(60)
        for index in range(1 + node, RECORD_COUNT, 2):
            buffer = ctypes.create_string_buffer(make_record(index))
            for _ in range(100):
                vector = (ctypes.c_size_t * 2)(ctypes.addressof(buffer), RECORD_SIZE)
                offset, address = index * RECORD_SIZE, ctypes.addressof(vector)
                ring.submit_entry(IORING_OP_WRITEV, 0, descriptor, offset, address, 1, 0)
                if not IS_CONTROL:
                    vector[:] = (0, 0)
                result = ring.wait_for_result()
                if result != -errno.EINTR:
                    break
            results.append(result)
        os.fsync(descriptor)
        os.close(descriptor)
    return [result for result in results if result != RECORD_SIZE]


def main(header_flags: int = 0) -> int:
    expected = b"".join(map(make_record, range(RECORD_COUNT)))
    with Cluster(2) as cluster, multiprocessing.get_context("fork").Pool(2) as pool:
        paths = [cluster.get_path(1, str(index)) for index in range(FILE_COUNT)]
        for path in paths:
            write_file(path, b"")
        results = pool.starmap(
            write_records, [(cluster.get_path(node), node, header_flags) for node in (0, 1)]
        )
        wrong_contents = [content for content in map(read_file, paths) if content != expected]
    errors = results[0] + results[1]
    print(f"failed writes: expected 0, actual {len(errors)} with the results {set(errors)}")
    print(f"files of {FILE_COUNT} with lost records: expected none, actual {wrong_contents}")
    return int(bool(errors or wrong_contents))


if __name__ == "__main__":
    exit_with_verdict(main)
