"""Beside a member of 1.2.1, an open file survives its removal on a full volume during a restart.

--control does not fill the volume.
"""

import os

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict
from open_orphan import check_file_after_restart
from regressions.space.full_volume_frees_removed_file import remove_and_fill


def main() -> int:
    arguments = ("--binary", os.environ["ROLLFS_1_2_1_BINARY"])
    with ControlledCluster(2, "64M", arguments) as cluster:
        cluster.control_node(1, "stop")
        cluster.control_node(1, "start", "--binary", BINARY)
        process_id = cluster.wait_until_healthy()[1]["pid"]
        return check_file_after_restart(cluster, process_id, remove_and_fill, is_unlinked=False)


if __name__ == "__main__":
    exit_with_verdict(main)
