"""A file that `cp -p` has rewritten on a healthy node can be renamed after a failed node's rejoin.

Node 1 loses a write of the file. --control copies without -p.
"""

import os
import subprocess
import sys

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file


def main() -> int:
    with ControlledCluster(3) as cluster:
        source, path = cluster.get_path(0, "source"), cluster.get_path(0, "frame.tmp")
        write_file(source, b"complete")
        os.setxattr(cluster.get_path(1), "user.rollfs.writeback", b"1")
        write_file(cluster.get_path(1, "frame.tmp"), b"first")
        cluster.control_node(1, "disconnect-disk")
        with open(cluster.get_path(1, "frame.tmp"), "ab") as file:
            file.write(b" second")
        cluster.control_node(1, "crash")
        options = [] if "--control" in sys.argv else ["-p"]
        subprocess.run(["cp", *options, source, path], check=True)
        subprocess.run(["sync", path], check=True)
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        assert read_file(path) == b"complete", f"{path} is not intact"
        try:
            os.rename(path, cluster.get_path(0, "frame"))
        except OSError as error:
            print(f"rename of the intact file: expected success, actual {error.strerror}")
            return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
