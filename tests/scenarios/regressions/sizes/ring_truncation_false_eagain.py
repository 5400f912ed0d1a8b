"""IORING_OP_FTRUNCATE succeeds although later submissions have reused its queue entry.

One healthy node, and no write fails. --control submits nothing until the truncation has completed.
"""

import errno
import os
import sys

from fault_cluster import Cluster, exit_with_verdict
from io_uring import ENTRY_COUNT, Ring

IORING_OP_NOP, IORING_OP_FTRUNCATE = 0, 55
ROUND_COUNT = 200


def main() -> int:
    later_count = 0 if "--control" in sys.argv else ENTRY_COUNT
    failures = []
    with Cluster(1) as cluster:
        ring = Ring()
        descriptor = os.open(cluster.get_path(0, "file"), os.O_WRONLY | os.O_CREAT)
        for size in (index // 2 for index in range(ROUND_COUNT)):  # Half keep the cached size.
            ring.submit_entry(IORING_OP_FTRUNCATE, 0, descriptor, size, 0, 0, 0)
            for _ in range(later_count):
                ring.submit_entry(IORING_OP_NOP, 0, -1, 0, 0, 0, 0)
            result = min(ring.wait_for_result() for _ in range(later_count + 1))
            if result != 0 or os.fstat(descriptor).st_size != size:
                failures.append(-result)
        os.close(descriptor)
    print(f"failed truncations of {ROUND_COUNT}: expected=0 actual={len(failures)} {set(failures)}")
    return 2 if errno.EINVAL in failures else int(bool(failures))  # EINVAL: before Linux 6.9.


if __name__ == "__main__":
    exit_with_verdict(main)
