"""A process that lost the flock of a descriptor from release 1.1.1 cannot write through a child.

--control opens the lock file after the live upgrade.
"""

import fcntl
import os
import subprocess
import sys

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, read_file, run_rollfs

IS_CONTROL = "--control" in sys.argv


def write_under_lock(directory: str) -> None:
    with open(f"{directory}/lock") as lock, open(f"{directory}/data", "wb", buffering=0) as file:
        fcntl.flock(lock, fcntl.LOCK_EX)
        file.write(b"new holder")
        os.fsync(file.fileno())


def main() -> int:
    release = os.environ["ROLLFS_1_1_1_BINARY"]
    with ControlledCluster(2, arguments=["--binary", release]) as cluster:
        node_name = cluster.wait_until_healthy()[1]["name"]
        lock = os.open(cluster.get_path(1, "lock"), os.O_CREAT | os.O_RDWR)
        for node in (0, 1):
            run_rollfs("upgrade", "node", cluster.get_path(node), "--binary", BINARY)
        run_rollfs("upgrade", "finalize", cluster.get_path(0))
        if IS_CONTROL:
            os.close(lock)
            lock = os.open(cluster.get_path(1, "lock"), os.O_RDWR)
        fcntl.flock(lock, fcntl.LOCK_EX)

        cluster.controller.apply(run_rollfs, ("node", "evict", cluster.get_path(0), node_name))
        cluster.controller.apply(write_under_lock, (cluster.get_path(0),))
        os.listdir(cluster.get_path(1))  # Waits for the rejoin.
        subprocess.run(["sh", "-c", 'printf "old holder" >"$0"', cluster.get_path(1, "data")])
        os.closerange(lock, lock + 1)  # Ignores EIO.
        content = read_file(cluster.get_path(0, "data"))
    print(f"expected b'new holder', actual {content!r}")
    return int(content != b"new holder")


if __name__ == "__main__":
    exit_with_verdict(main)
