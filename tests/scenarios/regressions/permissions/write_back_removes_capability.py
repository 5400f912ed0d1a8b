"""The write-back of an earlier store keeps a later security.capability (DUR-1, PERM-3).

A process stores to a shared mapping, sets the attribute and calls fsync. No data changes after the
setxattr, so every node must report the attribute. The control omits the store.
"""

import os
import struct
import sys

from fault_cluster import Cluster, exit_with_verdict, write_file
from shared_mapping import map_file, unmap_file

NAME, SIZE = "security.capability", 4096
VALUE = struct.pack("<5I", 0x02000001, 1 << 10, 0, 0, 0)  # cap_net_bind_service=ep


def run_test() -> int:
    with Cluster(2) as cluster:
        path = cluster.get_path(0, "program")
        write_file(path, bytes(SIZE))
        descriptor = os.open(path, os.O_RDWR)
        mapping = map_file(descriptor, SIZE)
        if "--control" not in sys.argv:
            mapping[0] = b"x"
        os.setxattr(descriptor, NAME, VALUE)
        os.fsync(descriptor)
        unmap_file(mapping)
        os.close(descriptor)
        names = os.listxattr(cluster.get_path(1, "program"))
    print(f"attributes after fsync: expected {[NAME]}, actual {names}")
    return int(NAME not in names)


if __name__ == "__main__":
    exit_with_verdict(run_test)
