"""After a rejoin, no node can rename a file that has lost writes, despite a chmod before it.

--control omits the chmod.
"""

import errno
import os
import sys

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file
from uncommitted_changes import hold_stores

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    with ControlledCluster(3) as cluster:
        path = cluster.get_path(1, "frame.tmp")
        write_file(path, b"first")
        with hold_stores(cluster, "frame.tmp"):
            cluster.control_node(1, "crash")
            if not IS_CONTROL:
                os.chmod(cluster.get_path(0, "frame.tmp"), 0o664)
        assert read_file(path) == b"first", "the crash did not lose the write"
        try:
            os.rename(cluster.get_path(0, "frame.tmp"), cluster.get_path(0, "frame"))
        except OSError as error:
            assert error.errno == errno.EIO, error
            return 0
    print("rename of the incomplete file: expected EIO, actual success")
    return 1


if __name__ == "__main__":
    exit_with_verdict(main)
