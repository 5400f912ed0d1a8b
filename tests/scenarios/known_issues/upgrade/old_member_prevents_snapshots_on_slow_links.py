"""A snapshot can be created beside a member of release 1.3.0 if round trips take 250 ms.

--control runs the current release on that node.
"""

import os
import sys

from fault_cluster import Cluster, exit_with_verdict, run_rollfs


def main() -> int:
    with Cluster(2, "1G", ("--network-rtt", "250ms")) as cluster:
        if "--control" not in sys.argv:
            cluster.control_node(1, "stop")
            cluster.control_node(1, "start", "--binary", os.environ["ROLLFS_1_3_0_BINARY"])
        cluster.wait_until_healthy()
        result = run_rollfs("snapshot", "create", cluster.get_path(0), "first", check=False)
    print(f"exit status of snapshot create: expected=0 actual={result.returncode} {result.stderr}")
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
