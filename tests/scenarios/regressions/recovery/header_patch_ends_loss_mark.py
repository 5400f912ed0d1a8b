"""A write of only the header does not end the mark of a file that has lost its body.

With durability=close, a job on node 1 writes a header of 44 bytes and a body of 64 KiB, and the
node is killed before it commits the body. A later step on node 0 rewrites the header in place, and
renames the file. --control omits that write.
"""

import errno
import os
import sys

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, read_file
from uncommitted_changes import get_error, start_call

HEADER_SIZE, BODY = 44, b"b" * 64 * KIB


def main() -> int:
    with ControlledCluster(3, arguments=["-o", "durability=close"]) as cluster:
        descriptor = os.open(cluster.get_path(1, "audio.tmp"), os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, bytes(HEADER_SIZE))
        cluster.control_node(1, "disconnect-disk")
        call = start_call(os.write, descriptor, BODY)
        is_acknowledged = call.done() and call.result() == len(BODY)
        cluster.control_node(1, "kill")
        get_error(os.close, descriptor)
        path = cluster.get_path(0, "audio.tmp")
        if not is_acknowledged or get_error(read_file, path) != errno.EIO:
            return 2
        if "--control" not in sys.argv:
            descriptor = os.open(path, os.O_WRONLY)
            os.write(descriptor, b"h" * HEADER_SIZE)
            get_error(os.close, descriptor)
        path = cluster.get_path(2, "audio.tmp")
        actual = {
            "read": get_error(read_file, path) or f"{len(read_file(path))} bytes",
            "rename": get_error(os.rename, path, cluster.get_path(2, "audio")),
        }
    expected = {"read": errno.EIO, "rename": errno.EIO}
    print(f"{expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
