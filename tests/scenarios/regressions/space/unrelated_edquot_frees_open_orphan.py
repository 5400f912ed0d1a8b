"""An EDQUOT in one quota does not end the grace period of an open orphan of another quota.

Node 1 has a file of the tree `first` open, and is paused and evicted. Node 0 removes that file,
and a write to the tree `second` fails at its limit. Node 1 rejoins within the grace period of 25 s,
so its descriptor must work. --control omits the write.
"""

import errno
import os
import sys
import time

from fault_cluster import (
    MIB,
    ControlledCluster,
    exit_with_verdict,
    get_time,
    run_rollfs,
    write_file,
)
from node_log import wait_for_log_line
from uncommitted_changes import evict_node, get_error

CLAIM_DELIVERY_TIMEOUT, MAX_ABSENCE, ATTEMPT_COUNT = 8, 22, 3


def read_after_rejoin() -> int | None:
    """Returns the error code of the read, or None if the grace period may have expired."""
    with ControlledCluster(3, "256M") as cluster:
        root = cluster.get_path(0)
        for name in ("first", "second"):
            os.mkdir(f"{root}/{name}")
            run_rollfs("quota", "set", root, "--path", f"/{name}", "--capacity", "1M")
        write_file(f"{root}/first/file", b"data")
        write_file(f"{root}/second/full", bytes(MIB))
        descriptor = os.open(cluster.get_path(1, "first/file"), os.O_RDONLY)
        start_time = get_time()
        cluster.control_node(1, "pause")
        evict_node(cluster, 1)
        time.sleep(CLAIM_DELIVERY_TIMEOUT)
        os.unlink(f"{root}/first/file")
        if "--control" not in sys.argv:
            assert get_error(write_file, f"{root}/second/full", b"more", "ab") == errno.EDQUOT
        time.sleep(1)
        cluster.control_node(1, "resume")
        wait_for_log_line(cluster, 1, b"has rejoined")
        error_code = get_error(os.pread, descriptor, 4, 0)
        absence = get_time() - start_time
        get_error(os.close, descriptor)
    print(f"errno of pread after an absence of {absence:.1f} s: expected=0 actual={error_code}")
    return None if error_code and absence > MAX_ABSENCE else error_code


def main() -> int:
    for _ in range(ATTEMPT_COUNT):
        if (error_code := read_after_rejoin()) is not None:
            return int(error_code != 0)
    return 2


if __name__ == "__main__":
    exit_with_verdict(main)
