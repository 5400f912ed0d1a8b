"""No log, slot table or allocation group changes during a freeze that follows a shared directory.

Three nodes fill one directory in turn, so that it is shared and has over 32 buckets. --control lets
the volume idle for 4 s before the freeze.
"""

import os
import sys
import time

from disk_image import CHECKPOINT_TIMEOUT
from fault_cluster import ControlledCluster, exit_with_verdict, run_rollfs
from regressions.backup.background_work_changes_frozen_volume import read_volume

NODE_COUNT, FILE_COUNT = 3, 1000


def main() -> int:
    with ControlledCluster(NODE_COUNT, "128M") as cluster:
        root = cluster.get_path(0)
        os.mkdir(f"{root}/frames")
        for index in range(FILE_COUNT):
            os.mknod(cluster.get_path(index % NODE_COUNT, f"frames/{index:0240}"))
        if "--control" in sys.argv:
            time.sleep(4)
        run_rollfs("freeze", root)
        before = read_volume(cluster)
        time.sleep(2 * CHECKPOINT_TIMEOUT)
        actual = [offset for offset, data in read_volume(cluster).items() if data != before[offset]]
        run_rollfs("thaw", root)
    print(f"offsets of changed MiB: expected=[] {actual=}")
    return int(bool(actual))


if __name__ == "__main__":
    exit_with_verdict(main)
