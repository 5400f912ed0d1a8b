"""fsync of a file fails after an eviction has undone its rename or its unlink.

A node with `-o writeback` loses its disk, renames one open file and unlinks a second, is evicted
and rejoins. --control calls fsync on the directory instead of the file.
The rename or the unlink itself may fail instead.
"""

import errno
import os
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from uncommitted_changes import evict_node, start_call

NAMES = ("renamed", "unlinked")


def try_fsync(descriptor: int) -> bool:
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return False
    return True


def main() -> int:
    with ControlledCluster(3, arguments=("-o", "writeback")) as cluster:
        statuses = cluster.wait_until_healthy()
        node = next(index for index in (1, 2) if not statuses[index]["is_coordinator"])
        root, descriptors = cluster.get_path(node), {}
        for name in NAMES:
            write_file(f"{root}/{name}", b"frame")
            path = root if "--control" in sys.argv else f"{root}/{name}"
            descriptors[name] = os.open(path, os.O_RDONLY)
        time.sleep(1.5)
        cluster.control_node(node, "disconnect-disk")
        calls = {
            "renamed": start_call(os.rename, f"{root}/renamed", f"{root}/published"),
            "unlinked": start_call(os.unlink, f"{root}/unlinked"),
        }
        evict_node(cluster, node)
        cluster.control_node(node, "reconnect-disk")
        cluster.wait_until_healthy()
        removed_names = {name for name, call in calls.items() if not call.exception()}
        undone_names = sorted(set(os.listdir(cluster.get_path(0))) & removed_names)
        unreported_names = [name for name in undone_names if try_fsync(descriptors[name])]
        for descriptor in descriptors.values():
            os.close(descriptor)
    print(f"undone changes whose fsync succeeded: expected=[] actual={unreported_names}")
    return int(bool(unreported_names))


if __name__ == "__main__":
    exit_with_verdict(main)
