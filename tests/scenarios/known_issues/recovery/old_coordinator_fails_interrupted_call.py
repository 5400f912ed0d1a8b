"""Under a coordinator of 1.2.1, a rename that an eviction interrupts succeeds.

That coordinator gives the slot of the evicted node to the next mount.
"""

import os

from fault_cluster import ControlledCluster, exit_with_verdict
from regressions.recovery.format_1_reused_slot_fails_interrupted_call import (
    check_interrupted_rename,
)


def main() -> int:
    arguments = ("--binary", os.environ["ROLLFS_1_2_1_BINARY"], "-o", "hard")
    with ControlledCluster(3, "256M", arguments) as cluster:
        return check_interrupted_rename(cluster)


if __name__ == "__main__":
    exit_with_verdict(main)
