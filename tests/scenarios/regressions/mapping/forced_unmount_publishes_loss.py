"""After `umount --force` has lost the stores to a file, its rename on another node gives EIO.

--control kills the node instead.
"""

import ctypes
import errno
import os
import sys
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, classify_result, start_process
from shared_mapping import map_file
from uncommitted_changes import get_error

MNT_FORCE = 1


def run_job(path: str, connection: Connection) -> None:
    map_file(os.open(path, os.O_RDWR), len(DATA))[:] = DATA
    connection.send("stored")
    connection.recv()
    os._exit(0)


def main() -> int:
    with ControlledCluster(2) as cluster:
        write_file(cluster.get_path(1, "frame.tmp"), bytes(len(DATA)))
        job, connection = start_process(run_job, cluster.get_path(1, "frame.tmp"))
        if "--control" in sys.argv:
            cluster.control_node(1, "kill")
        else:  # Aborts the connection, although the mount is busy.
            ctypes.CDLL(None).umount2(cluster.get_path(1).encode(), MNT_FORCE)
        connection.send("exit")
        path = cluster.get_path(0, "frame.tmp")
        result = classify_result(job, path)
        error_code = get_error(os.rename, path, cluster.get_path(0, "frame"))
    print(f"rename of a file with {result=}: expected={errno.EIO} actual={error_code}")
    return int(result == "lost" and error_code != errno.EIO)


if __name__ == "__main__":
    exit_with_verdict(main)
