"""After a node has died with stores, the rename of the file's directory or its read fails.

Through a shared mapping, a job writes staging/frame while its node has no disk, and the node is
killed. Node 0 then renames the directory and reads the frame. --control omits the kill.
"""

import os
import sys

from fault_cluster import KIB, ControlledCluster, exit_with_verdict, read_file, write_file
from uncommitted_changes import STORED_DATA, hold_stores


def main() -> int:
    with ControlledCluster(3) as cluster:
        os.mkdir(cluster.get_path(1, "staging"))
        write_file(cluster.get_path(1, "staging/frame"), b"p" * 16 * KIB)
        with hold_stores(cluster, "staging/frame"):
            if "--control" not in sys.argv:
                cluster.control_node(1, "kill")
                cluster.control_node(1, "reconnect-disk")
                cluster.control_node(1, "start")
        try:
            os.rename(cluster.get_path(0, "staging"), cluster.get_path(0, "done"))
            content = read_file(cluster.get_path(2, "done/frame"))[: len(STORED_DATA)]
        except OSError as error:
            print(f"the loss is reported: {error}")
            return 0
    print(f"start of the published frame: expected={STORED_DATA} or EIO actual={content}")
    return int(content != STORED_DATA)


if __name__ == "__main__":
    exit_with_verdict(main)
