"""`snapshot destroy --wait` outlasts the recovery of another node, as `create` and `diff` do.

--control omits the kill.
"""

import os
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file


def main() -> int:
    with Cluster(3, "256M") as cluster:
        root = cluster.get_path(0)
        write_file(f"{root}/frame", bytes(MIB))
        run_rollfs("snapshot", "create", root, "monday")
        os.unlink(f"{root}/frame")
        run_rollfs("snapshot", "list", root)
        if "--control" not in sys.argv:
            cluster.control_node(2, "pause")
            time.sleep(1)
            cluster.control_node(2, "kill")
        result = run_rollfs("snapshot", "destroy", root, "monday", "--wait", check=False)
    print(f"exit status: expected 0, actual {result.returncode} {result.stderr}")
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
