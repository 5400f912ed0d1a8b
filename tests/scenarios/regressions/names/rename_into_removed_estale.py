"""The rename of a directory into one that another node has removed gives ENOENT.

--control removes the target directory on the node that renames.
"""

import errno
import os
import sys

from fault_cluster import Cluster, exit_with_verdict

IS_CONTROL = "--control" in sys.argv


def run_test() -> int:
    with Cluster(2) as cluster:
        os.mkdir(cluster.get_path(0, "source"))
        os.mkdir(cluster.get_path(0, "target"))
        target = os.open(cluster.get_path(0, "target"), os.O_DIRECTORY)
        os.rmdir(cluster.get_path(0 if IS_CONTROL else 1, "target"))
        try:
            os.rename(cluster.get_path(0, "source"), "moved", dst_dir_fd=target)
            actual = "success"
        except OSError as error:
            actual = errno.errorcode[error.errno]
        os.close(target)
    print(f"rename: expected ENOENT, actual {actual}")
    return int(actual != "ENOENT")


if __name__ == "__main__":
    exit_with_verdict(run_test)
