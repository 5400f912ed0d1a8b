"""The space of a removed file is free within 60 s, also if it was linked after a rejoin.

Node 1 writes an O_TMPFILE file, and its daemon crashes. After the rejoin, the job links and closes
the file. Another node removes it, and no process has it open. --control omits the crash.
"""

import os
import sys
import time

from fault_cluster import MIB, ControlledCluster, exit_with_verdict, get_time

SIZE, RECLAIM_LIMIT, NODE_COUNT = 64 * MIB, 60, 3


def get_used_size(path: str) -> int:
    status = os.statvfs(path)
    return (status.f_blocks - status.f_bfree) * status.f_frsize


def main() -> int:
    with ControlledCluster(NODE_COUNT) as cluster:
        descriptors = [
            os.open(cluster.get_path(1), os.O_TMPFILE | os.O_RDWR) for _ in range(NODE_COUNT)
        ]
        for descriptor in descriptors:
            os.write(descriptor, bytes(SIZE))
            os.fsync(descriptor)
        if "--control" not in sys.argv:
            cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        time.sleep(6)  # The adopter of the orphans requests their open locks.
        for node, descriptor in enumerate(descriptors):
            path = cluster.get_path(1, f"file-{node}")
            os.link(f"/proc/self/fd/{descriptor}", path, src_dir_fd=descriptor)
            os.close(descriptor)
        time.sleep(2)
        for node in range(NODE_COUNT):
            os.unlink(cluster.get_path(node, f"file-{node}"))
        deadline = get_time() + RECLAIM_LIMIT + 1
        while get_used_size(cluster.get_path(0)) >= SIZE and get_time() < deadline:
            time.sleep(0.5)
        file_count = get_used_size(cluster.get_path(0)) // SIZE
    print(f"allocated files {RECLAIM_LIMIT} s after the removal: expected=0 actual={file_count}")
    return int(file_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
