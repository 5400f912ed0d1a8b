"""A node that is evicted during a freeze must be thawed when it rejoins a thawed cluster.

`thaw` addresses only the members. The evicted node rejoins a thawed cluster, keeps its own deadline
of up to 600 s, and its writes wait until then. The next `freeze` is refused meanwhile.
--control lets the node rejoin before the thaw.
"""

import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time, run_rollfs

IS_CONTROL = "--control" in sys.argv
WRITE_TIMEOUT = 40


def run_scenario() -> int:
    with Cluster(3) as cluster:
        run_rollfs("freeze", cluster.get_path(0), "--timeout", "600s")
        cluster.control_node(2, "pause")
        deadline = get_time() + 60
        while len(cluster.get_status(0)["members"]) == 3:
            assert get_time() < deadline, "node 2 was not evicted within 60 s"
            time.sleep(0.2)
        if IS_CONTROL:
            cluster.control_node(2, "resume")
            cluster.wait_until_healthy()
        thaw = run_rollfs("thaw", cluster.get_path(0), check=False)
        cluster.inject_fault("heal")
        remaining_times = [status["remaining_freeze_ms"] for status in cluster.wait_until_healthy()]
        start_time = get_time()
        touch = subprocess.run(
            ["timeout", "-s", "KILL", str(WRITE_TIMEOUT), "touch", cluster.get_path(2, "file")]
        )
        duration = get_time() - start_time
        run_rollfs("thaw", cluster.get_path(2), check=False)

    print(
        f"expected a failed thaw or a create within {WRITE_TIMEOUT} s, "
        f"actual thaw status {thaw.returncode}, "
        f"remaining_freeze_ms={remaining_times}, touch status {touch.returncode} after "
        f"{duration:.1f} s"
    )
    return 1 if thaw.returncode == 0 and touch.returncode else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
