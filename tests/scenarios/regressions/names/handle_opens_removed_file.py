"""A gateway does not open a file by its handle after another node's unlink has returned.

--control unlinks on the gateway itself.
"""

import ctypes
import errno
import os
import struct
import sys

from fault_cluster import Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv
FILE_COUNT = 100
MAX_HANDLE_SIZE = 128
LIBC = ctypes.CDLL(None, use_errno=True)


def get_handle(directory: int, name: str) -> bytes:
    handle = ctypes.create_string_buffer(struct.pack("I", MAX_HANDLE_SIZE), 8 + MAX_HANDLE_SIZE)
    if LIBC.name_to_handle_at(directory, name.encode(), handle, ctypes.byref(ctypes.c_int()), 0):
        raise OSError(ctypes.get_errno(), f"name_to_handle_at failed for name={name}")
    return handle.raw


def run_test() -> int:
    opened_count = 0
    with Cluster(2, arguments=["-o", "export,hard"]) as cluster:
        gateway = os.open(cluster.get_path(0), os.O_DIRECTORY)
        for index in range(FILE_COUNT):
            name = f"file{index}"
            write_file(cluster.get_path(0, name), b"data")
            handle = get_handle(gateway, name)
            os.unlink(cluster.get_path(0 if IS_CONTROL else 1, name))
            descriptor = LIBC.open_by_handle_at(gateway, handle, os.O_WRONLY)
            if descriptor >= 0:
                os.write(descriptor, b"acknowledged")
                os.fsync(descriptor)
                os.close(descriptor)
                opened_count += 1
            elif ctypes.get_errno() != errno.ESTALE:
                raise OSError(ctypes.get_errno(), f"open_by_handle_at failed for name={name}")
        os.close(gateway)
    print(f"{opened_count} of {FILE_COUNT} removed files were opened, written and fsynced")
    return int(opened_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
