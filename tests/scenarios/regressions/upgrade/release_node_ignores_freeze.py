"""A node of release 1.3.1 that mounts during a freeze changes nothing before the thaw.

--control mounts ROLLFS_BINARY instead.
"""

import contextlib
import os
import subprocess
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs
from releases import PREVIOUS_BINARY

IS_CONTROL = "--control" in sys.argv


def run_scenario() -> int:
    binary = BINARY if IS_CONTROL else PREVIOUS_BINARY
    with Cluster(2, arguments=["-o", "max_protocol=1.3"]) as cluster:
        cluster.control_node(1, "stop")
        run_rollfs("freeze", cluster.get_path(0), "--timeout", "300s")
        job = subprocess.Popen(
            [
                "sh",
                "-c",
                '"$0" cluster node "$1" 1 start --binary "$2" && mkdir "$3" && '
                '"$0" cluster node "$1" 1 stop',
                BINARY,
                cluster.directory,
                binary,
                cluster.get_path(1, "added"),
            ]
        )
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.wait(8)
        names = os.listdir(cluster.get_path(0))
        thaw = run_rollfs("thaw", cluster.get_path(0), check=False)
        job.wait(100)
    print(f"expected no name during the freeze, actual {names}; thaw status {thaw.returncode}")
    return 1 if names else 2 if job.returncode or thaw.returncode else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
