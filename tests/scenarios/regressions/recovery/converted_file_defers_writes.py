"""The mount alone decides the durability of a file from disk format 1 (docs/durability.md).

Release 1.3.1 creates the file. After the conversion, its directory gets
user.rollfs.durability=close, while the mounts keep durability=write. Node 1 appends to the file and
is killed, so every returned write must be readable on node 0. --control omits the attribute.
"""

import contextlib
import os
import sys

from fault_cluster import (
    ControlledCluster,
    exit_with_verdict,
    read_file,
    write_file,
)
from releases import FORMAT_1_ARGUMENTS, convert_offline

RECORD = b"r" * 1000
RECORD_COUNT = 50


def main() -> int:
    with ControlledCluster(2, arguments=FORMAT_1_ARGUMENTS) as cluster:
        os.mkdir(cluster.get_path(0, "renders"))
        write_file(cluster.get_path(0, "renders/log"), RECORD)
        convert_offline(cluster)
        if "--control" not in sys.argv:
            os.setxattr(cluster.get_path(0, "renders"), "user.rollfs.durability", b"close")
        descriptor = os.open(cluster.get_path(1, "renders/log"), os.O_WRONLY | os.O_APPEND)
        for _ in range(RECORD_COUNT - 1):
            os.write(descriptor, RECORD)
        cluster.control_node(1, "kill")
        with contextlib.suppress(OSError):
            os.close(descriptor)
        size = os.stat(cluster.get_path(0, "renders/log")).st_size
        try:
            actual: object = len(read_file(cluster.get_path(0, "renders/log")))
        except OSError as error:
            actual = error
    print(f"readable bytes: expected={RECORD_COUNT * len(RECORD)} actual={actual}, st_size={size}")
    return int(actual != RECORD_COUNT * len(RECORD))


if __name__ == "__main__":
    exit_with_verdict(main)
