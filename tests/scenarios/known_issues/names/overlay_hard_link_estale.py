"""A hard link stays usable after the removal of the file's first name, also through overlayfs.

The upper directory of an overlay is on the volume. One process runs `ln first second`, `stat
second` and `rm first` there, and then reads and removes `second`. --control omits the stat.
"""

import os
import sys
import time
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict
from overlay import mount_overlay

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    results = []
    with Cluster(1) as cluster, mount_overlay(cluster.get_path(0)) as merged:
        first, second = Path(merged, "first"), Path(merged, "second")
        first.write_text("data")
        os.link(first, second)
        if not IS_CONTROL:
            second.stat()
        first.unlink()
        for delay, operation in ((0, second.read_text), (12, second.read_text), (0, second.unlink)):
            time.sleep(delay)
            try:
                results.append(operation())
            except OSError as error:
                results.append(error.strerror)
    expected = ["data", "data", None]
    print(f"read, read after 12 s, unlink: expected={expected} actual={results}")
    return int(results != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
