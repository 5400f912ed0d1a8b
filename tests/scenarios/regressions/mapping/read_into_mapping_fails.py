"""On healthy nodes, a read into a shared mapping and its msync succeed and keep the data.

Another node polls the target with stat. The reads come from an uninspectable caller, from an
O_DIRECT descriptor in /var/tmp, which must be on a local disk, and from an io_uring entry that is
overwritten after its submission. --control omits the PID namespace, O_DIRECT and the overwrite.
"""

import ctypes
import mmap
import os
import sys
import tempfile
from functools import partial

from fault_cluster import KIB, Cluster, exit_with_verdict, write_file
from io_uring import Ring
from pid_namespace import mount_node
from shared_mapping import count_read_results, poll_file

IS_CONTROL = "--control" in sys.argv
SIZE, READ_COUNT = 512 * KIB, 50
IORING_OP_READ, IOSQE_ASYNC = 22, 16


def read_synchronously(source: int, mapping: mmap.mmap, offset: int) -> int:
    return os.preadv(source, [mapping], offset)


def read_with_ring(ring: Ring, source: int, mapping: mmap.mmap, offset: int) -> int:
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    ring.submit_entry(IORING_OP_READ, IOSQE_ASYNC, source, offset, address, SIZE, 0)
    if not IS_CONTROL:
        ring.entries[:] = bytes(len(ring.entries))
    return ring.wait_for_result()


def main() -> int:
    with (
        Cluster(2, arguments=["--disk-latency", "2ms"]) as cluster,
        mount_node(cluster, IS_CONTROL) as mountpoint,
        tempfile.TemporaryDirectory(dir="/var/tmp") as local_directory,
    ):
        data, root, wrong_count = os.urandom(SIZE * READ_COUNT), cluster.get_path(0), 0
        write_file(cluster.get_path(1, "source"), data)
        write_file(f"{local_directory}/source", data)
        for name, function, source_directory, flags, target_directory in (
            ("uninspectable", read_synchronously, mountpoint, 0, mountpoint),
            ("direct", read_synchronously, local_directory, 0 if IS_CONTROL else os.O_DIRECT, root),
            ("ring", partial(read_with_ring, Ring()), root, 0, root),
        ):
            write_file(cluster.get_path(1, name), b"")
            with (
                poll_file(cluster.get_path(1, name)),
                open(os.open(f"{source_directory}/source", flags), "rb", 0) as source,
            ):
                results = count_read_results(
                    partial(function, source.fileno()), data, SIZE, f"{target_directory}/{name}"
                )
            print(f"{name} reads: expected {READ_COUNT} correct, actual {dict(results)}")
            wrong_count += READ_COUNT - results["correct"]
    return int(wrong_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
