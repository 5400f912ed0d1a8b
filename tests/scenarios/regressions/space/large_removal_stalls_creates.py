"""The removal of 16 TiB from a volume of 200 TiB does not stall the creates of its node.

The file is preallocated, which only shortens the set-up. After its removal, the same node creates
small files, and none may take more than 5 s (SPC-6). The control does not remove the file.
"""

import os
import sys
import time

from fault_cluster import KIB, Cluster, exit_with_verdict, get_time, write_file

IS_CONTROL = "--control" in sys.argv
FILE_SIZE = 16 << 40
PROBE_DURATION = 15
MAX_STALL_DURATION = 5


def run_test() -> int:
    with Cluster(2, "200T") as cluster:
        with open(cluster.get_path(0, "large"), "wb") as file:
            os.posix_fallocate(file.fileno(), 0, FILE_SIZE)
        if not IS_CONTROL:
            os.unlink(cluster.get_path(0, "large"))
        durations, deadline = [], get_time() + PROBE_DURATION
        while (start_time := get_time()) < deadline:
            write_file(cluster.get_path(0, f"small{len(durations)}"), b"s" * 4 * KIB)
            durations.append(get_time() - start_time)
            time.sleep(0.002)
    print(
        f"slowest of {len(durations)} creates: expected at most {MAX_STALL_DURATION} s, "
        f"actual {max(durations):.1f} s"
    )
    return 1 if max(durations) > MAX_STALL_DURATION else 0


if __name__ == "__main__":
    exit_with_verdict(run_test)
