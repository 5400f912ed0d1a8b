"""After `snapshot destroy` has returned, descriptors of that snapshot give ESTALE on every node.

Node 1 has read a file of a snapshot, and has a live upgrade while node 0 destroys that snapshot. A
short pause of node 0's disk makes the two overlap. --control upgrades node 1 before the
destruction.
"""

import os
import subprocess
import sys
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs, write_file

WAIT_DURATION = 15


def main() -> int:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(0, "file"), b"old data")
        run_rollfs("snapshot", "create", cluster.get_path(0), "first")
        descriptor = os.open(cluster.get_path(1, ".snapshots/first/file"), os.O_RDONLY)
        os.pread(descriptor, 100, 0)
        upgrade = [BINARY, "upgrade", "node", cluster.get_path(1), "--binary", BINARY]
        if "--control" in sys.argv:
            subprocess.run(upgrade, check=True)
        cluster.inject_fault("pause-disk", "--duration", "2s", "--node", 0)
        destruction = subprocess.Popen(
            [BINARY, "snapshot", "destroy", cluster.get_path(0), "first"]
        )
        time.sleep(0.2)
        if "--control" not in sys.argv:
            subprocess.run(upgrade, check=True)
        if destruction.wait() != 0:
            return 2
        time.sleep(WAIT_DURATION)
        try:
            actual: object = os.pread(descriptor, 8, 0)
        except OSError as error:
            actual = error.strerror
        os.close(descriptor)
    print(
        f"read {WAIT_DURATION} s after the destruction: expected=Stale file handle actual={actual}"
    )
    return int(isinstance(actual, bytes))


if __name__ == "__main__":
    exit_with_verdict(main)
