"""`thaw` fails if a coordinator of release 1.2.0 has admitted a node of 1.1.1 during the freeze.

The next freeze and thaw succeed.
"""

import os

from fault_cluster import Cluster, exit_with_verdict, run_rollfs


def run_scenario() -> int:
    with Cluster(3, arguments=["-o", "max_protocol=1.1"]) as cluster:
        for node in range(3):
            cluster.control_node(node, "stop")
        cluster.control_node(0, "start", "--binary", os.environ["ROLLFS_1_2_0_BINARY"])
        cluster.control_node(1, "start")
        mountpoint = cluster.get_path(1)
        run_rollfs("freeze", mountpoint, "--timeout", "300s")
        cluster.control_node(2, "start", "--binary", os.environ["ROLLFS_1_1_1_BINARY"])
        os.mkdir(cluster.get_path(2, "added"))
        cluster.control_node(2, "stop")
        statuses = [run_rollfs("thaw", mountpoint, check=False).returncode]
        run_rollfs("freeze", mountpoint, "--timeout", "300s")
        statuses.append(run_rollfs("thaw", mountpoint, check=False).returncode)
    print(f"expected the thaw statuses [1, 0], actual {statuses}")
    return int(statuses != [1, 0])


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
