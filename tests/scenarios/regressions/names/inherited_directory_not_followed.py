"""A working directory from before the upgrade follows a rename after the finalize.

Under the previous release, a job on node 0 enters shot/work, and the node
then uses more files than its cache holds. The cluster is upgraded live and finalized. Node 1
renames shot to archive and creates a new shot/work. The job's working directory still has the old
path, which now names a different directory. --control upgrades the cluster before the job starts.
"""

import os
import subprocess
import sys
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs
from releases import PREVIOUS_BINARY

FILE_COUNT = 8000  # Exceeds the limit of cached locks for cache_size=8M.


def upgrade_cluster(cluster: Cluster) -> None:
    for node in range(cluster.node_count):
        run_rollfs("upgrade", "node", cluster.get_path(node), "--binary", BINARY)
    run_rollfs("upgrade", "finalize", cluster.get_path(0))


def run_test() -> int:
    arguments = [
        "--binary",
        PREVIOUS_BINARY,
        "-o",
        "cache_size=8M",
    ]
    with Cluster(2, arguments=arguments) as cluster:
        if "--control" in sys.argv:
            upgrade_cluster(cluster)
        os.makedirs(cluster.get_path(1, "shot/work"))
        job = subprocess.Popen(
            ["sh", "-c", "read line; exec env pwd -P"],
            cwd=cluster.get_path(0, "shot/work"),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        try:
            os.mkdir(cluster.get_path(0, "frames"))
            for index in range(FILE_COUNT):
                os.mknod(cluster.get_path(0, f"frames/{index}"))
            if "--control" not in sys.argv:
                upgrade_cluster(cluster)
            time.sleep(2)
            os.rename(cluster.get_path(1, "shot"), cluster.get_path(1, "archive"))
            os.makedirs(cluster.get_path(1, "shot/work"))
            time.sleep(3)
            actual = job.communicate("\n", timeout=30)[0].strip().removeprefix(cluster.get_path(0))
        finally:
            job.kill()
            job.wait()
    print(f"getcwd within the mount: expected /archive/work, actual {actual}")
    return int(actual != "/archive/work")


if __name__ == "__main__":
    exit_with_verdict(run_test)
