"""fallocate on a node of release 1.3.1 can use the space of orphans in their grace period.

An idle node is killed. Node 0 removes the only file, which no process has open. 5 s later, node 1
preallocates the same size, which must succeed (STALL-3, SPC-1). The control omits the kill.
"""

import errno
import os
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict
from releases import PREVIOUS_BINARY

FILE_SIZE_MIB = 700


def preallocate_file(path: str) -> str:
    try:
        with open(path, "wb") as file:
            os.posix_fallocate(file.fileno(), 0, FILE_SIZE_MIB * MIB)
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def main() -> int:
    with Cluster(3, arguments=["-o", "max_protocol=1.3"]) as cluster:
        cluster.control_node(1, "stop")
        cluster.control_node(1, "start", "--binary", PREVIOUS_BINARY)
        if preallocate_file(cluster.get_path(1, "removed")) != "ok":
            return 2
        if "--control" not in sys.argv:
            cluster.control_node(2, "kill")
        time.sleep(5)
        os.unlink(cluster.get_path(0, "removed"))
        time.sleep(5)
        result = preallocate_file(cluster.get_path(1, "new"))
    print(f"fallocate on the healthy node: expected=ok actual={result}")
    return int(result != "ok")


if __name__ == "__main__":
    exit_with_verdict(main)
