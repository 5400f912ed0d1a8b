"""A store with process_vm_writev to another process's shared mapping is kept, or fsync fails.

A helper process copies 16 KiB into its parent's mapping. The source is a mapped file on a second
volume, whose disk pauses for 70 s. Meanwhile another node calls stat on the target once. The
target's volume has no fault. --control pauses for 15 s.
"""

import ctypes
import mmap
import multiprocessing
import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import KIB, Cluster, exit_with_verdict, read_file, write_file
from shared_mapping import libc, map_file, unmap_file

DATA = b"x" * 16 * KIB
PAUSE_DURATION = 15 if "--control" in sys.argv else 70


def store_to_parent(source_path: str, connection: Connection) -> None:
    buffer = mmap.mmap(os.open(source_path, os.O_RDONLY), len(DATA), mmap.MAP_PRIVATE)
    local = (ctypes.c_size_t * 2)(ctypes.addressof(ctypes.c_char.from_buffer(buffer)), len(DATA))
    connection.send("mapped")
    remote = (ctypes.c_size_t * 2)(connection.recv(), len(DATA))
    one, zero = ctypes.c_ulong(1), ctypes.c_ulong(0)
    connection.send(libc.process_vm_writev(os.getppid(), local, one, remote, one, zero))


def main() -> int:
    with Cluster(1, arguments=["-o", "hard"]) as inputs, Cluster(2) as outputs:
        write_file(inputs.get_path(0, "source"), DATA)
        inputs.control_node(0, "stop")  # Empties the cache.
        inputs.control_node(0, "start")
        write_file(outputs.get_path(0, "target"), bytes(len(DATA)))
        connection, helper_connection = multiprocessing.Pipe()
        arguments = (inputs.get_path(0, "source"), helper_connection)
        helper = multiprocessing.Process(target=store_to_parent, args=arguments, daemon=True)
        helper.start()
        assert connection.poll(60) and connection.recv(), "the helper failed before its store"
        inputs.inject_fault("pause-disk", "--duration", f"{PAUSE_DURATION}s")
        descriptor = os.open(outputs.get_path(0, "target"), os.O_RDWR)
        mapping = map_file(descriptor, len(DATA))
        connection.send(ctypes.addressof(mapping))
        time.sleep(1)
        os.stat(outputs.get_path(1, "target"))
        if not connection.poll(PAUSE_DURATION + 30) or connection.recv() != len(DATA):
            return 2
        helper.join()
        try:
            os.fsync(descriptor)
            unmap_file(mapping)
            os.close(descriptor)
        except OSError as error:
            print(f"the loss is reported: {error}")
            return 0
        lost_size = read_file(outputs.get_path(1, "target")).count(0)
    print(f"bytes lost after the store, fsync and close succeeded: expected=0 actual={lost_size}")
    return int(lost_size > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
