"""100,000 open, unlinked files can be read within 8 s of a crash of their daemon.

The scenario reads fewer files, and extrapolates the time of those reads. --control omits the crash.
"""

import sys

from fault_cluster import Cluster, exit_with_verdict, get_time
from many_orphans import ORPHAN_COUNT, hold_orphans, read_orphans, run_in_holders
from node_log import wait_for_log_line

IS_CONTROL = "--control" in sys.argv
FULL_ORPHAN_COUNT, TIME_LIMIT = 100_000, 8


def main() -> int:
    with Cluster(2, arguments=["-o", "hard"]) as cluster:
        with hold_orphans(cluster.get_path(1)) as holders:
            crash_time = get_time()
            if not IS_CONTROL:
                cluster.control_node(1, "crash")
                wait_for_log_line(cluster, 1, b"has rejoined")
            rejoin_time = get_time()
            run_in_holders(holders, read_orphans)
            read_duration = get_time() - rejoin_time
    actual = rejoin_time - crash_time + read_duration * FULL_ORPHAN_COUNT / ORPHAN_COUNT
    print(f"extrapolated seconds until the last read: expected<={TIME_LIMIT} {actual=:.1f}")
    return int(actual > TIME_LIMIT)


if __name__ == "__main__":
    exit_with_verdict(main)
