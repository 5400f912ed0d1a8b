"""An fallocate by an unprivileged user does not forbid the online rollback.

--control writes the 4 KiB instead.
"""

import os
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time, run_rollfs

IS_CONTROL = "--control" in sys.argv
USER_ID, TIMEOUT = 61001, 70


def run_test() -> int:
    with Cluster(2, arguments=["--format", "1"]) as cluster:
        os.chmod(cluster.get_path(0), 0o1777)
        path = cluster.get_path(1, "file")
        command = (
            ["dd", "if=/dev/zero", f"of={path}", "bs=4096", "count=1"]
            if IS_CONTROL
            else ["fallocate", "-l", "4096", path]
        )
        subprocess.run(
            command, user=USER_ID, group=USER_ID, check=True, capture_output=True, timeout=30
        )
        os.unlink(path)
        deadline = get_time() + TIMEOUT
        while (
            result := run_rollfs("upgrade", "rollback", cluster.get_path(0), check=False)
        ).returncode and get_time() < deadline:
            time.sleep(5)
        version = cluster.wait_until_healthy()[0]["protocol_version"]
    print(
        "protocol after the rollback of an empty volume: expected 1.2, "
        f"actual {version} {result.stderr.strip()!r}"
    )
    return int(version != "1.2")


if __name__ == "__main__":
    exit_with_verdict(run_test)
