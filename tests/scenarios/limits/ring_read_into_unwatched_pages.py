"""An io_uring read into a shared mapping gives EAGAIN only after the node has written back more
pages than it can watch. The repeated read keeps its data.

An open file of the other mount could be the source of a pending read, and would fail the msync.
"""

import ctypes
import errno
import mmap
import os

from fault_cluster import MIB, Cluster, exit_with_verdict, write_file
from io_uring import IORING_OP_READ, Ring

READ_SIZE, WATCHED_SIZE, UNWATCHED_SIZE = MIB // 4, 8 * MIB, 80 * MIB


def main() -> int:
    with Cluster(2) as cluster:
        data = os.urandom(READ_SIZE)
        write_file(cluster.get_path(0, "source"), data)
        write_file(cluster.get_path(0, "target"), b"")
        os.truncate(cluster.get_path(0, "target"), UNWATCHED_SIZE)
        ring, has_failed = Ring(), False
        with (
            open(cluster.get_path(0, "source"), "rb") as source,
            open(cluster.get_path(0, "target"), "r+b") as target,
            mmap.mmap(target.fileno(), 0) as mapping,
        ):
            address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))

            def read_into_mapping() -> int:
                fields = IORING_OP_READ, 0, source.fileno(), 0, address, READ_SIZE, 0
                ring.submit_entry(*fields)
                return ring.wait_for_result()

            for size in (WATCHED_SIZE, UNWATCHED_SIZE):
                mapping[:size] = b"x" * size
                os.stat(cluster.get_path(1, "target"))  # Makes node 0 drop its pages.
                results = [read_into_mapping()]
                # Each worker thread of the ring can be refused once.
                while results[-1] == -errno.EAGAIN and size == UNWATCHED_SIZE and len(results) < 9:
                    results.append(read_into_mapping())
                mapping.flush()
                with open(cluster.get_path(1, "target"), "rb") as remote_target:
                    has_data = remote_target.read(READ_SIZE) == data
                print(f"after stores of {size} bytes: {results=} {has_data=}")
                has_failed |= results[-1] != READ_SIZE or not has_data
    return int(has_failed)


if __name__ == "__main__":
    exit_with_verdict(main)
