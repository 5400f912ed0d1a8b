"""Unsynced scratch files are readable after a rejoin, also if the volume has filled meanwhile.

Node 1 is paused until node 0 has evicted it and filled the volume. --control removes the filler
before node 1 resumes.
"""

import contextlib
import os
import sys

from fault_cluster import ControlledCluster, exit_with_verdict
from node_log import wait_for_log_line
from regressions.space.full_volume_frees_open_orphan import fill_volume
from regressions.space.full_volume_scratch_unreadable import DATA, FILE_COUNT, check_data


def main() -> int:
    with ControlledCluster(2, size="512M") as cluster, contextlib.ExitStack() as stack:
        flags = os.O_RDWR | os.O_TMPFILE
        descriptors = [os.open(cluster.get_path(1), flags) for _ in range(FILE_COUNT)]
        for descriptor in descriptors:
            stack.callback(os.closerange, descriptor, descriptor + 1)  # Ignores EIO.
            os.write(descriptor, DATA)
        cluster.control_node(1, "pause")
        fill_volume(cluster.get_path(0, "filler"))
        if "--control" in sys.argv:
            os.unlink(cluster.get_path(0, "filler"))
        cluster.control_node(1, "resume")
        wait_for_log_line(cluster, 1, b"has rejoined")
        results = list(map(check_data, descriptors))
    print(f"reads of the open, unlinked files: expected data, actual {results}")
    return int(set(results) != {"data"})


if __name__ == "__main__":
    exit_with_verdict(main)
