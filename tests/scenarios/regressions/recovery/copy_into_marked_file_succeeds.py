"""A copy_file_range() above the lost offset of a file must not succeed silently.

With durability=close, node 1 is killed while it writes two files. A job on node 0 writes both again
without O_TRUNC, one of them with O_SYNC. Either a call fails or the file must be readable.
--control uses write() instead of copy_file_range().
"""

import errno
import os
import sys

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, read_file, write_file
from uncommitted_changes import get_error, start_call

DATA = b"n" * 128 * KIB
FLAGS_BY_NAME = {"plain": 0, "synchronous": os.O_SYNC}


def rewrite_file(source_path: str, path: str, flags: int) -> None:
    with open(source_path, "rb") as source, open(os.open(path, os.O_WRONLY | flags), "wb") as file:
        if "--control" in sys.argv:
            os.write(file.fileno(), DATA)
        else:
            os.copy_file_range(source.fileno(), file.fileno(), len(DATA))


def main() -> int:
    violation_count = 0
    with ControlledCluster(3, arguments=["-o", "durability=close"]) as cluster:
        source_path = cluster.get_path(0, "source")
        write_file(source_path, DATA)
        descriptors = [
            os.open(cluster.get_path(1, name), os.O_WRONLY | os.O_CREAT) for name in FLAGS_BY_NAME
        ]
        for descriptor in descriptors:
            os.write(descriptor, b"header")
        cluster.control_node(1, "disconnect-disk")
        for descriptor in descriptors:
            start_call(os.write, descriptor, b"lost data")
        cluster.control_node(1, "kill")
        for descriptor in descriptors:
            get_error(os.close, descriptor)
        for name, flags in FLAGS_BY_NAME.items():
            if get_error(read_file, cluster.get_path(2, name)) != errno.EIO:
                return 2
            job_error = get_error(rewrite_file, source_path, cluster.get_path(0, name), flags)
            read_error = get_error(read_file, cluster.get_path(2, name))
            print(f"{name=} {job_error=} {read_error=}")
            violation_count += job_error == 0 and read_error != 0
    return int(violation_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
