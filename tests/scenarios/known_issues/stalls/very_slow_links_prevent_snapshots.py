"""Snapshots can be created on a cluster whose round trips take 400 ms.

Node 1 pauses for 2 s before each one, which evicts no node. --control has round trips of 50 ms.
"""

import sys
import time

from fault_cluster import Cluster, exit_with_verdict, run_rollfs

SNAPSHOT_COUNT = 3


def main() -> int:
    round_trip_time = "50ms" if "--control" in sys.argv else "400ms"
    with Cluster(2, "1G", ("--network-rtt", round_trip_time)) as cluster:
        for index in range(SNAPSHOT_COUNT):
            cluster.control_node(1, "pause")
            time.sleep(2)
            cluster.control_node(1, "resume")
            cluster.wait_until_healthy()
            result = run_rollfs("snapshot", "create", cluster.get_path(0), f"s{index}", check=False)
            if result.returncode != 0:
                break
    print(f"exit status of snapshot create: expected=0 actual={result.returncode} {result.stderr}")
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
