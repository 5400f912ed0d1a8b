"""Until its writer's node has rejoined, other nodes can rename a file that has lost writes.

--control waits for the rejoin.
"""

import errno
import os
import sys

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, run_rollfs, write_file
from node_log import wait_for_log_line


def main() -> int:
    with ControlledCluster(3) as cluster:
        write_file(cluster.get_path(1, "frame.tmp"), b"first")
        run_rollfs("tune", cluster.get_path(1), "-o", "writeback")
        cluster.control_node(1, "disconnect-disk")
        with open(cluster.get_path(1, "frame.tmp"), "ab") as file:
            file.write(b" second")
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        if "--control" in sys.argv:
            cluster.control_node(1, "reconnect-disk")
            wait_for_log_line(cluster, 1, b"has rejoined")
        try:
            os.rename(cluster.get_path(0, "frame.tmp"), cluster.get_path(0, "frame"))
        except OSError as error:
            return 0 if error.errno == errno.EIO else 2
        content = read_file(cluster.get_path(0, "frame"))
    print(f"expected EIO or b'first second', actual {content!r}")
    return int(content != b"first second")


if __name__ == "__main__":
    exit_with_verdict(main)
