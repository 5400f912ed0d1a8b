"""Under `ulimit -f` of 4 GiB, a crash of the daemon does not end the mount.

A refusal of the mount is accepted. --control sets no limit.
"""

import os
import signal
import subprocess
import sys
import time

from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv


def run_test() -> int:
    with Cluster(2) as cluster:
        cluster.control_node(1, "stop")
        prefix = [] if IS_CONTROL else ["prlimit", f"--fsize={4096 * MIB}"]
        if subprocess.run(
            [*prefix, BINARY, "cluster", "node", cluster.directory, "1", "start"], timeout=100
        ).returncode:
            print("expected a restart or a refused mount, actual a refused mount")
            return 0
        write_file(cluster.get_path(1, "file"), b"data")
        os.kill(cluster.wait_until_healthy()[1]["pid"], signal.SIGKILL)
        time.sleep(15)
        result = subprocess.run(
            ["cat", cluster.get_path(1, "file")], capture_output=True, timeout=100
        )
    print(
        "read 15 s after the crash: expected b'data', "
        f"actual {result.stdout or result.stderr[-40:]}"
    )
    return int(result.stdout != b"data")


if __name__ == "__main__":
    exit_with_verdict(run_test)
