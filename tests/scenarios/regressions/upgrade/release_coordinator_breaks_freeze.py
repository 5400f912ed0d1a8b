"""A node of release 1.2.0 that a coordinator of 1.2.1 admits breaks no freeze silently.

It must change nothing before the thaw, or `thaw` must fail. The next freeze and thaw succeed.
"""

import os

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, run_rollfs
from uncommitted_changes import start_call


def run_scenario() -> int:
    with ControlledCluster(3, arguments=["--binary", os.environ["ROLLFS_1_2_1_BINARY"]]) as cluster:
        for node in (1, 2):
            cluster.control_node(node, "stop")
        cluster.control_node(1, "start", "--binary", BINARY)
        mountpoint = cluster.get_path(1)
        run_rollfs("freeze", mountpoint, "--timeout", "300s")
        cluster.control_node(2, "start", "--binary", os.environ["ROLLFS_1_2_0_BINARY"])
        creation = start_call(os.mkdir, cluster.get_path(2, "added"))
        is_broken = creation.done()
        statuses = [run_rollfs("thaw", mountpoint, check=False).returncode]
        creation.result(100)
        cluster.control_node(2, "stop")
        run_rollfs("freeze", mountpoint, "--timeout", "300s")
        statuses.append(run_rollfs("thaw", mountpoint, check=False).returncode)
    expected = [int(is_broken), 0]
    print(f"statuses of thaw: {expected=}, actual {statuses}")
    return int(statuses != expected)


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
