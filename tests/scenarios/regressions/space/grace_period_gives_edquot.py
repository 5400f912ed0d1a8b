"""After another node's failure, removing a closed file still makes room in its quota.

Node 1 writes and closes 6 MiB in a tree with a limit of 8 MiB. The idle node 2, which has never
used the tree, is killed and recovered. Node 0 then removes the file, and writes 6 MiB 3 s later.
--control omits the kill.
"""

import errno
import os
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, run_rollfs


def try_write(path: str) -> str:
    try:
        with open(path, "wb") as file:
            file.write(bytes(6 * MIB))
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


def main() -> int:
    with Cluster(3, "256M") as cluster:
        os.mkdir(cluster.get_path(0, "tree"))
        run_rollfs("quota", "set", cluster.get_path(0), "--path", "/tree", "--capacity", "8M")
        if try_write(cluster.get_path(1, "tree/old")) != "success":
            return 2
        if "--control" not in sys.argv:
            cluster.control_node(2, "kill")
            while not (
                (status := cluster.get_status(0))
                and len(status["members"]) == 2
                and not status["recoveries"]
            ):
                time.sleep(0.2)
        time.sleep(1)
        os.unlink(cluster.get_path(0, "tree/old"))
        unlink_time = get_time()
        time.sleep(3)
        result = try_write(cluster.get_path(0, "tree/new"))
        while try_write(cluster.get_path(0, "tree/new")) != "success":
            time.sleep(1)
        print(f"the first successful write ended {get_time() - unlink_time:.1f} s after the unlink")
    print(
        f"write of 6 MiB to an empty tree with a limit of 8 MiB: expected=success actual={result}"
    )
    return int(result != "success")


if __name__ == "__main__":
    exit_with_verdict(main)
