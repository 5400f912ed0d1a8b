"""getcwd works in a directory after a rename of it was killed and has had no effect.

The rename on node 0 waits for a lock of the paused node 1, gets SIGKILL, and its process exits.
--control resumes node 1 and sends no signal.
"""

import os
import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict


def get_working_directory() -> str:
    try:
        return os.path.basename(os.getcwd())
    except OSError as error:
        return str(error.strerror)


def main() -> int:
    with ControlledCluster(2) as cluster:
        parent = cluster.get_path(0, "parent")
        os.makedirs(f"{parent}/old/child")
        os.chdir(f"{parent}/old")
        for node in (1, 0):  # Both nodes cache the locks in PR, so only the change waits.
            for name in ("parent", "parent/old"):
                os.listdir(cluster.get_path(node, name))
                os.stat(cluster.get_path(node, name))
            assert not os.path.exists(cluster.get_path(node, "parent/new"))
        cluster.control_node(1, "pause")
        with subprocess.Popen(["mv", "-T", "old", "new"], cwd=parent) as process:
            time.sleep(0.5)
            if "--control" not in sys.argv:
                process.kill()
                process.wait()
            cluster.control_node(1, "resume")
        cluster.wait_until_healthy()
        time.sleep(3)
        actual = get_working_directory()
        os.chdir("/")
        (expected,) = os.listdir(parent)
    print(f"getcwd 3 s after the end of the fault: expected={expected} actual={actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
