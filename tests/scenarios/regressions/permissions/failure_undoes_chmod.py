"""Other nodes see the new mode after a chmod() has returned, even if its node then fails.

Node 1 loses its disk just before the chmod(), and is killed after it. --control only kills it, 1 s
after the chmod().
"""

import multiprocessing
import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, write_file


def main() -> int:
    with Cluster(3) as cluster:
        path = cluster.get_path(1, "secret")
        write_file(path, b"data")
        os.chmod(path, 0o644)
        write_file(path, b"data", "r+b")
        if "--control" not in sys.argv:
            cluster.control_node(1, "disconnect-disk")
        caller = multiprocessing.Process(target=os.chmod, args=(path, 0o600), daemon=True)
        caller.start()
        time.sleep(1)
        has_returned = caller.exitcode == 0
        cluster.control_node(1, "kill")
        mode = os.stat(cluster.get_path(0, "secret")).st_mode & 0o777
    print(
        "mode on node 0: expected=600 if chmod has returned "
        f"actual={mode:o} has_returned={has_returned}"
    )
    return int(has_returned and mode != 0o600)


if __name__ == "__main__":
    exit_with_verdict(main)
