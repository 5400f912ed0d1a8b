"""A freeze pauses an online repair that would outlast its timeout, and the thaw continues it.

The repair of one directory would take about 90 s on a slow disk, which is fast again once the
volume is frozen. --control freezes the volume after the repair.
"""

import sys
import time

from disk_image import CHECKPOINT_TIMEOUT
from fault_cluster import ControlledCluster, exit_with_verdict, run_rollfs
from mount_state import wait_until
from regressions.backup.background_work_changes_frozen_volume import read_volume, wait_for_scrub
from regressions.damage.freeze_restarts_repair import (
    is_repaired,
    read_scrub_status,
    start_slow_repair,
)


def main() -> int:
    with ControlledCluster(2, "1G", ["-o", "cache_size=16M"]) as cluster:
        root = cluster.get_path(0)
        start_slow_repair(cluster, "200ms")
        assert wait_until(lambda: read_scrub_status(root)["damaged_files"]), "no damage is listed"
        time.sleep(2)  # The repair begins after the listing.
        if "--control" in sys.argv:
            cluster.inject_fault("heal")
            wait_for_scrub(root)
        freeze = run_rollfs("freeze", root, "--timeout", "60s", check=False)
        if freeze.returncode:
            print(freeze.stderr, end="")
            return 1
        before = read_volume(cluster)
        cluster.inject_fault("heal")
        time.sleep(2 * CHECKPOINT_TIMEOUT)
        actual = [offset for offset, data in read_volume(cluster).items() if data != before[offset]]
        print(f"offsets of changed MiB: expected=[] {actual=}")
        run_rollfs("thaw", root)
        wait_for_scrub(root)
        is_correct = is_repaired(root) and not actual
    return int(not is_correct)


if __name__ == "__main__":
    exit_with_verdict(main)
