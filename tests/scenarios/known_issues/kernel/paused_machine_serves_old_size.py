"""After a pause of its whole machine, a fenced node returns no size from before another's fsync.

The processes of node 1 are stopped, and a preloaded library hides that pause from their clock for
1 s after they resume. --control lets the clock include the pause at once.
"""

import os
import struct
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from fault_cluster import Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv
CLOCK_LAG = 1
NO_LIMIT = (1 << 63) - 1


def set_clock_limit(limit_path: str, nanoseconds: int) -> None:
    write_file(limit_path, struct.pack("q", nanoseconds), "r+b")


def restart_with_lagging_clock(cluster: Cluster, limit_path: str) -> None:
    library = os.path.realpath(os.environ["ROLLFS_LAGGING_CLOCK"], strict=True)
    set_clock_limit(limit_path, NO_LIMIT)
    cluster.control_node(1, "stop")
    with mock.patch.dict(os.environ, LD_PRELOAD=library, ROLLFS_CLOCK_LIMIT_FILE=limit_path):
        cluster.control_node(1, "start", "-o", "hard")
    cluster.wait_until_healthy()


def get_size_after_pause(cluster: Cluster, limit_path: str) -> int:
    write_file(cluster.get_path(0, "file"), b"old")
    os.stat(cluster.get_path(1, "file"))
    cluster.control_node(1, "pause")
    if not IS_CONTROL:
        set_clock_limit(limit_path, time.clock_gettime_ns(time.CLOCK_BOOTTIME))
    write_file(cluster.get_path(0, "file"), b"new", "ab")
    with ThreadPoolExecutor() as executor:
        status = executor.submit(os.stat, cluster.get_path(1, "file"))
        cluster.control_node(1, "resume")
        time.sleep(CLOCK_LAG)
        set_clock_limit(limit_path, NO_LIMIT)
        cluster.wait_until_healthy()
        return status.result().st_size


def main() -> int:
    with tempfile.NamedTemporaryFile() as limit_file, Cluster(2) as cluster:
        restart_with_lagging_clock(cluster, limit_file.name)
        actual = get_size_after_pause(cluster, limit_file.name)
    print(f"size on the resumed node: expected=6 {actual=}")
    return int(actual != 6)


if __name__ == "__main__":
    exit_with_verdict(main)
