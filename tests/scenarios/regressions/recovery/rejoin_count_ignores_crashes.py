"""`rejoin_count` and `rollfs_rejoins_total` count each crash of the daemon.

--control evicts the node instead of crashing its daemon.
"""

import sys

from fault_cluster import Cluster, exit_with_verdict, get_time, run_rollfs

IS_CONTROL = "--control" in sys.argv
FAULT_COUNT = 3


def run_scenario() -> int:
    with Cluster(2) as cluster:
        status = cluster.wait_until_healthy()[1]
        for _ in range(FAULT_COUNT):
            previous_incarnation, deadline = status["incarnation"], get_time() + 60
            if IS_CONTROL:
                run_rollfs("node", "evict", cluster.get_path(0), status["node_id"])
            else:
                cluster.control_node(1, "crash")
            while (status := cluster.wait_until_healthy()[1])[
                "incarnation"
            ] == previous_incarnation:
                assert get_time() < deadline, "node 1 did not rejoin within 60 s"
        metrics = run_rollfs("metrics", cluster.get_path(1)).stdout.splitlines()
    actual = next(
        int(line.split()[-1]) for line in metrics if line.startswith("rollfs_rejoins_total")
    )
    print(
        f"expected {FAULT_COUNT} rejoins, "
        f"actual rollfs_rejoins_total={actual}, rejoin_count={status['rejoin_count']}"
    )
    return 0 if actual >= FAULT_COUNT else 1


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
