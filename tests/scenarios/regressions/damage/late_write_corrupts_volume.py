"""The disk executes a write long after its node has repeated it, or has been replayed.

Node 1 repeats a write of its checkpoint after a path failure, and is later killed while the disk
holds another one. Node 2 changes the same file after each. The held writes land after the last
unmount. The control releases them at once.
"""

import os
import sys
import time

from disk_image import CHECKPOINT_TIMEOUT
from fault_cluster import Cluster, exit_with_verdict, read_file, write_file


def append_durably(path: str, data: bytes) -> None:
    with open(path, "ab", buffering=0) as file:
        file.write(data)
        os.fsync(file.fileno())


def release_writes(cluster: Cluster) -> int:
    return int(cluster.inject_fault("release-writes").stdout.split()[1])


def main() -> int:
    with Cluster(3) as cluster:
        write_count, expected = 0, b""
        write_file(cluster.get_path(1, "file"), expected)
        for options in ((), ("--disconnect",)):
            append_durably(cluster.get_path(1, "file"), b"1")
            time.sleep(0.3)  # Past the publication of the usage, and before the checkpoint.
            cluster.inject_fault("hold-write", "--node", 1, *options)
            time.sleep(CHECKPOINT_TIMEOUT / 2)
            if "--control" in sys.argv:
                write_count += release_writes(cluster)
            if options:
                cluster.control_node(1, "kill")
            append_durably(cluster.get_path(2, "file"), b"2")
            expected += b"12"
        for node in (2, 0):
            cluster.control_node(node, "stop")
        write_count += release_writes(cluster)
        cluster.control_node(0, "start")
        actual = read_file(cluster.get_path(0, "file"))
    print(f"file after {write_count} late writes: expected {expected!r}, actual {actual!r}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
