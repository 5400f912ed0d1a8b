"""An fallocate by an unprivileged user does not forbid the online rollback, and survives it.

--control writes the 4 KiB instead.
"""

import os
import subprocess
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs
from releases import PREVIOUS_BINARY

IS_CONTROL = "--control" in sys.argv
USER_ID, SIZE = 61001, 4096


def run_test() -> int:
    with Cluster(2) as cluster:
        assert cluster.wait_until_healthy()[0]["protocol_version"] == "1.4"
        os.chmod(cluster.get_path(0), 0o1777)
        path = cluster.get_path(1, "file")
        command = (
            ["dd", "if=/dev/zero", f"of={path}", f"bs={SIZE}", "count=1"]
            if IS_CONTROL
            else ["fallocate", "-l", str(SIZE), path]
        )
        subprocess.run(
            command, user=USER_ID, group=USER_ID, check=True, capture_output=True, timeout=30
        )
        result = run_rollfs("upgrade", "rollback", cluster.get_path(0), check=False)
        if result.returncode:
            print(f"rollback: expected success, actual {result.stderr.strip()!r}")
            return 1
        cluster.control_node(1, "stop")
        cluster.control_node(1, "start", "--binary", PREVIOUS_BINARY)
        actual = (read_file(path) == bytes(SIZE), os.stat(path).st_blocks * 512)
    print(f"zeros and allocated size on release 1.3.1: expected (True, {SIZE}), {actual=}")
    return int(actual != (True, SIZE))


if __name__ == "__main__":
    exit_with_verdict(run_test)
