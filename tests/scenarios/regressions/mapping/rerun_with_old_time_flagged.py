"""A file that `cp -p` has rewritten on a healthy node can be renamed after a failed node's rejoin.

Node 1 loses a write of the file. --control copies without -p.
"""

import os
import subprocess
import sys

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file
from uncommitted_changes import hold_stores


def main() -> int:
    with ControlledCluster(3) as cluster:
        source, path = cluster.get_path(0, "source"), cluster.get_path(0, "frame.tmp")
        write_file(source, b"complete")
        write_file(cluster.get_path(1, "frame.tmp"), b"first")
        with hold_stores(cluster, "frame.tmp"):
            cluster.control_node(1, "crash")
            options = [] if "--control" in sys.argv else ["-p"]
            for command in (["cp", *options, source, path], ["sync", path]):
                cluster.controller.apply(subprocess.check_call, (command,))
        assert read_file(path) == b"complete", f"{path} is not intact"
        try:
            os.rename(path, cluster.get_path(0, "frame"))
        except OSError as error:
            print(f"rename of the intact file: expected success, actual {error.strerror}")
            return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
