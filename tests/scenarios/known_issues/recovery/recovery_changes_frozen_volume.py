"""No log, slot table or allocation group changes during a freeze, also if a node fails.

--control omits the kill.
"""

import sys
import time

from disk_image import CHECKPOINT_TIMEOUT
from fault_cluster import ControlledCluster, exit_with_verdict, run_rollfs, write_file
from regressions.backup.background_work_changes_frozen_volume import read_volume


def main() -> int:
    with ControlledCluster(3, "128M") as cluster:
        write_file(cluster.get_path(2, "frame"), b"pixels")
        run_rollfs("freeze", cluster.get_path(0), "--timeout", "120s")
        before = read_volume(cluster)
        if "--control" not in sys.argv:
            cluster.control_node(2, "kill")
        time.sleep(4 * CHECKPOINT_TIMEOUT)
        actual = [offset for offset, data in read_volume(cluster).items() if data != before[offset]]
        thaw = run_rollfs("thaw", cluster.get_path(0), check=False)
    print(f"offsets of changed MiB: expected=[] {actual=}; exit status of thaw={thaw.returncode}")
    return int(bool(actual))


if __name__ == "__main__":
    exit_with_verdict(main)
