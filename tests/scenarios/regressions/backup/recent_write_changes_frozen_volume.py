"""No log, slot table or allocation group changes during a freeze that follows a large write.

--control lets the volume idle for 4 s before the freeze.
"""

import os
import sys
import time

from disk_image import CHECKPOINT_TIMEOUT
from fault_cluster import MIB, ControlledCluster, exit_with_verdict, run_rollfs, write_file
from regressions.backup.background_work_changes_frozen_volume import read_volume


def run_scenario(has_quota: bool) -> int:
    """With `has_quota`, the volume also idles, and `quota list` runs during the freeze."""
    with ControlledCluster(2, "128M") as cluster:
        root = cluster.get_path(0)
        os.mkdir(f"{root}/tree")
        if has_quota:
            run_rollfs("quota", "set", root, "--path", f"{root}/tree", "--capacity", "64M")
        for node in range(2):
            write_file(cluster.get_path(node, f"tree/{node}"), b"x" * 4 * MIB)
        time.sleep(4 if has_quota or "--control" in sys.argv else 0)
        run_rollfs("freeze", root, "--timeout", "120s")
        before = read_volume(cluster)
        if has_quota:
            run_rollfs("quota", "list", root)
        time.sleep(3 * CHECKPOINT_TIMEOUT)
        actual = [offset for offset, data in read_volume(cluster).items() if data != before[offset]]
        run_rollfs("thaw", root)
    print(f"offsets of changed MiB: expected=[] {actual=}")
    return int(bool(actual))


if __name__ == "__main__":
    exit_with_verdict(lambda: run_scenario(has_quota=False))
