"""A file that another node has truncated, rewritten and fsynced can be renamed on every node.

Node 1 loses a write in a writeback directory and rejoins. The job is repeated on node 0. Node 1
then renames the complete file. --control omits the loss of the disk.
"""

import os
import sys
import time

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, get_time, write_file

CHUNK, TIMEOUT = b"p" * 16 * KIB, 90


def wait_for_eviction(cluster: ControlledCluster) -> None:
    deadline = get_time() + TIMEOUT
    while not (status := cluster.get_status(0)) or len(status["members"]) == cluster.node_count:
        if get_time() > deadline:
            raise RuntimeError(f"node 1 is still a member after TIMEOUT={TIMEOUT} s")
        time.sleep(0.2)


def main() -> int:
    with ControlledCluster(3) as cluster:
        directory = cluster.get_path(1, "renders")
        os.mkdir(directory)
        os.setxattr(directory, "user.rollfs.writeback", b"1")
        os.mkdir(f"{directory}/staging")
        descriptor = os.open(f"{directory}/staging/frame", os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, CHUNK)
        os.fsync(descriptor)
        if "--control" not in sys.argv:
            cluster.control_node(1, "disconnect-disk")
        os.write(descriptor, CHUNK)
        os.close(descriptor)
        if "--control" not in sys.argv:
            wait_for_eviction(cluster)
            cluster.control_node(1, "reconnect-disk")
            cluster.wait_until_healthy()
        write_file(cluster.get_path(0, "renders/staging/frame"), 2 * CHUNK)
        for _ in range(3):
            try:
                os.rename(f"{directory}/staging/frame", f"{directory}/frame")
                return 0
            except OSError as error:
                print(f"rename: expected=success actual={error.strerror}")
                time.sleep(1)
    return 1


if __name__ == "__main__":
    exit_with_verdict(main)
