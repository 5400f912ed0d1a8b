"""A waiting page read does not delay the lock calls of other nodes on unrelated files.

Node 0 prefetches a locked file that the paused node 2 has written. Node 1 then takes a free lock on
a file that node 2 has never used. --control omits the prefetch.
"""

import fcntl
import os
import sys
import time

from fault_cluster import MIB, ControlledCluster, exit_with_verdict, get_time, write_file

MAX_DURATION_S = 3


def main() -> int:
    with ControlledCluster(3) as cluster:
        write_file(cluster.get_path(0, "data"), bytes(MIB))
        with (
            open(cluster.get_path(0, "data"), "rb") as data,
            open(cluster.get_path(0, "lock"), "wb") as holder,
            open(cluster.get_path(1, "lock"), "wb") as caller,
        ):
            fcntl.flock(data, fcntl.LOCK_SH)
            fcntl.lockf(holder, fcntl.LOCK_EX, 2, 0)
            fcntl.lockf(caller, fcntl.LOCK_EX, 1, 2)  # The cached token needs no master.
            fcntl.lockf(holder, fcntl.LOCK_UN, 1, 0)
            write_file(cluster.get_path(2, "data"), b"x" * MIB, "r+b")
            cluster.control_node(2, "pause")
            if "--control" not in sys.argv:
                os.posix_fadvise(data.fileno(), 0, 4096, os.POSIX_FADV_WILLNEED)
            time.sleep(0.2)
            start_time = get_time()
            fcntl.lockf(caller, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 0)
            duration = get_time() - start_time
            cluster.control_node(2, "resume")
    print(f"duration of F_SETLK: expected below {MAX_DURATION_S} s, actual {duration:.2f} s")
    return int(duration >= MAX_DURATION_S)


if __name__ == "__main__":
    exit_with_verdict(main)
