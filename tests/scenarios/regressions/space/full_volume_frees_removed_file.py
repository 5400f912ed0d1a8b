"""An open file survives its removal by another node on a full volume during a restart (P3).

--control does not fill the volume.
"""

import contextlib
import os
import sys
import time

from fault_cluster import MIB, ControlledCluster, exit_with_verdict
from node_log import wait_for_log_line
from open_orphan import FILE_NAME, check_file_after_restart


def remove_and_fill(cluster: ControlledCluster) -> None:
    wait_for_log_line(cluster, 0, b"is recovered")
    os.unlink(cluster.get_path(0, FILE_NAME))
    with open(cluster.get_path(0, "filler"), "wb", 0) as file, contextlib.suppress(OSError):
        while "--control" not in sys.argv:
            file.write(b"x" * MIB)
    time.sleep(2)


def main() -> int:
    with ControlledCluster(2, size="512M") as cluster:
        process_id = cluster.wait_until_healthy()[1]["pid"]
        return check_file_after_restart(cluster, process_id, remove_and_fill, is_unlinked=False)


if __name__ == "__main__":
    exit_with_verdict(main)
