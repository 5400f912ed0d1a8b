"""After a rejoin, no node can rename a file that has lost writes, despite a chmod before it.

--control omits the chmod.
"""

import errno
import os
import sys

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    with ControlledCluster(3) as cluster:
        path = cluster.get_path(1, "frame.tmp")
        os.setxattr(cluster.get_path(1), "user.rollfs.writeback", b"1")
        write_file(path, b"first")
        cluster.control_node(1, "disconnect-disk")
        with open(path, "ab") as file:
            file.write(b" second")
        cluster.control_node(1, "crash")
        if not IS_CONTROL:
            os.chmod(cluster.get_path(0, "frame.tmp"), 0o664)
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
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
