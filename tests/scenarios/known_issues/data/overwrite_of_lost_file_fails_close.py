"""A job that overwrites every byte of a file with lost data succeeds, also without O_TRUNC.

With durability=close, node 0 is killed while a job has a file open. The job is repeated on node 1,
like `dd conv=notrunc`, and writes more than before. --control opens the file with O_TRUNC.
"""

import os
import sys

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, read_file
from uncommitted_changes import get_error

CHUNKS = [bytes([index]) * 64 * KIB for index in range(1, 5)]


def main() -> int:
    with ControlledCluster(3, arguments=["-o", "durability=close"]) as cluster:
        descriptor = os.open(cluster.get_path(0, "frame"), os.O_WRONLY | os.O_CREAT)
        for chunk in CHUNKS[:2]:
            os.write(descriptor, chunk)
        cluster.control_node(0, "kill")
        get_error(os.close, descriptor)
        flags = os.O_WRONLY | (os.O_TRUNC if "--control" in sys.argv else 0)
        descriptor = os.open(cluster.get_path(1, "frame"), flags)
        for chunk in CHUNKS:
            os.write(descriptor, chunk)
        close_error = get_error(os.close, descriptor)
        path = cluster.get_path(2, "frame")
        is_intact = get_error(read_file, path) == 0 and read_file(path) == b"".join(CHUNKS)
    print(f"expected no error and the new data, actual {close_error=} {is_intact=}")
    return int(close_error != 0 or not is_intact)


if __name__ == "__main__":
    exit_with_verdict(main)
