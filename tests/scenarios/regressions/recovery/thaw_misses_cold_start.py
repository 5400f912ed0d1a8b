"""`thaw` fails if another node has changed the volume while every frozen member was fenced.

--control does not pause the frozen node, so the other one joins its freeze.
"""

import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time, run_rollfs

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    with Cluster(2) as cluster:
        cluster.control_node(1, "stop")
        run_rollfs("freeze", cluster.get_path(0), "--timeout", "300s")
        if not IS_CONTROL:
            cluster.control_node(0, "pause")
        cluster.control_node(1, "start")
        command = ["timeout", "-s", "KILL", "10", "mkdir", cluster.get_path(1, "directory")]
        has_changed = subprocess.run(command).returncode == 0
        cluster.control_node(1, "stop")
        if not IS_CONTROL:
            cluster.control_node(0, "resume")
            deadline = get_time() + 60
            while not (cluster.get_status(0) or {}).get("rejoin_count"):
                assert get_time() < deadline, "node 0 has not rejoined"
                time.sleep(0.2)
        thaw_status = run_rollfs("thaw", cluster.get_path(0), check=False).returncode
    print(f"expected no change or a failed thaw, actual {has_changed=} {thaw_status=}")
    return int(has_changed and thaw_status == 0)


if __name__ == "__main__":
    exit_with_verdict(main)
