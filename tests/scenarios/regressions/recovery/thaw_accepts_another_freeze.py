"""`thaw` fails after its freeze has timed out, also if another operator has begun a freeze.

Operator A's freeze expires before its copy is taken, and the volume changes. Operator B then
freezes, and A thaws.
--control omits operator B.
"""

import sys
import time

from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv


def run_scenario() -> int:
    with Cluster(2) as cluster:
        run_rollfs("freeze", cluster.get_path(0), "--timeout", "3s")
        write_file(cluster.get_path(1, "file"), b"changed")  # Waits for the timeout.
        if not IS_CONTROL:
            time.sleep(1)
            run_rollfs("freeze", cluster.get_path(1), check=False)
        thaw = run_rollfs("thaw", cluster.get_path(0), check=False)
        run_rollfs("thaw", cluster.get_path(1), check=False)
    print(
        f"expected a failure of the thaw after the expired freeze, actual status {thaw.returncode}"
    )
    return 0 if thaw.returncode else 1


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
