"""A file from O_TMPFILE is usable after linkat(), also through overlayfs.

The upper directory of an overlay is on the volume. --control creates the file by its name.
"""

import os
import sys
import time
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict
from overlay import mount_overlay


def main() -> int:
    results = []
    with Cluster(1) as cluster, mount_overlay(cluster.get_path(0)) as merged:
        path = Path(merged, "frame")
        if "--control" in sys.argv:
            path.write_text("data")
        else:
            descriptor = os.open(merged, os.O_TMPFILE | os.O_WRONLY, 0o644)
            os.write(descriptor, b"data")
            os.link(f"/proc/self/fd/{descriptor}", path, src_dir_fd=descriptor)
            path.stat()
            os.close(descriptor)
        for delay, operation in ((0, path.read_text), (3, path.read_text), (0, path.unlink)):
            time.sleep(delay)
            try:
                results.append(operation())
            except OSError as error:
                results.append(error.strerror)
    expected = ["data", "data", None]
    print(f"read, read after 3 s, unlink: {expected=} actual={results}")
    return int(results != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
