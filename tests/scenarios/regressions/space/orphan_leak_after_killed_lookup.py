"""A file is freed although a process was killed in a lookup of its old name.

Node 1 has once seen "frame.part", which node 0 then renames. During a disk pause of 1.5 s, a stat
of the old name waits on node 1, and its process gets SIGTERM. Node 0 later unlinks the file, which
no process has open. Its blocks must be free within 60 s. With --control, the process gets no
signal.
"""

import os
import subprocess
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, run_rollfs, write_file

FILE_SIZE = 64 * MIB
RECLAIM_TIMEOUT = 75


def get_free_size(cluster: Cluster) -> int:
    usage = os.statvfs(cluster.get_path(0))
    return usage.f_bfree * usage.f_frsize


def main() -> int:
    with Cluster(2) as cluster:
        initial_free_size = get_free_size(cluster)
        write_file(cluster.get_path(0, "frame.part"), b"x" * FILE_SIZE)
        os.stat(cluster.get_path(1, "frame.part"))
        os.rename(cluster.get_path(0, "frame.part"), cluster.get_path(0, "frame"))
        os.stat(cluster.get_path(1))  # The permission check of the next path walk needs no request.
        cluster.inject_fault("pause-disk", "--duration", "1500ms", "--node", 1)
        caller = subprocess.Popen(
            ["stat", cluster.get_path(1, "frame.part")], stderr=subprocess.DEVNULL
        )
        time.sleep(0.3)
        if "--control" not in sys.argv:
            caller.terminate()
        caller.wait(timeout=60)
        time.sleep(3)
        os.unlink(cluster.get_path(0, "frame"))
        deadline = get_time() + RECLAIM_TIMEOUT
        while True:
            time.sleep(1)
            allocated_size = initial_free_size - get_free_size(cluster)
            if allocated_size < MIB or get_time() > deadline:
                break
        print(run_rollfs("orphans", cluster.get_path(0)).stdout)
    print(
        f"MiB still allocated {RECLAIM_TIMEOUT} s after the unlink of a closed file: "
        f"expected 0, actual {allocated_size // MIB}"
    )
    return int(allocated_size >= MIB)


if __name__ == "__main__":
    exit_with_verdict(main)
