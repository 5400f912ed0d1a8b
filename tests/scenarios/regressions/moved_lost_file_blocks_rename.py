"""A directory can be renamed once another node has moved a file with lost data out of it.

The move precedes the rejoin, after which it would fail. --control reports the loss to an fsync.
"""

import contextlib
import os
import sys
import time

from fault_cluster import KIB, ControlledCluster, exit_with_verdict


def main() -> int:
    with ControlledCluster(3) as cluster:
        directory = cluster.get_path(1, "staging")
        os.mkdir(directory)
        os.setxattr(directory, "user.rollfs.writeback", b"1")
        with open(f"{directory}/frame", "wb", buffering=0) as file:
            file.write(b"p" * 16 * KIB)
            os.fsync(file)
            cluster.control_node(1, "disconnect-disk")
            file.write(b"p" * 16 * KIB)
        while not (status := cluster.get_status(0)) or len(status["members"]) == 3:
            time.sleep(0.2)
        os.rename(cluster.get_path(0, "staging/frame"), cluster.get_path(0, "damaged-frame"))
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        if "--control" in sys.argv:
            path = cluster.get_path(1, "damaged-frame")
            with open(path, "rb") as reader, contextlib.suppress(OSError):
                os.fsync(reader)
        assert not os.listdir(directory), f"{directory} is not empty"
        try:
            os.rename(directory, cluster.get_path(1, "done"))
        except OSError as error:
            print(f"rename of the empty directory: expected=success actual={error.strerror}")
            return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
