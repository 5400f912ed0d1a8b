"""chown(path, -1, -1) clears the set-ID bits, as on a local filesystem.

The script compares the resulting mode with that of the same calls on tmpfs.
--control passes the current owner instead of -1.
"""

import os
import stat
import sys

from fault_cluster import Cluster, exit_with_verdict, write_file


def get_mode_after_chown(path: str) -> str:
    write_file(path, b"program")
    os.chmod(path, 0o6755)
    os.chown(path, os.getuid() if "--control" in sys.argv else -1, -1)
    return oct(stat.S_IMODE(os.stat(path).st_mode))


def run_test() -> int:
    with Cluster(1) as cluster:
        expected = get_mode_after_chown(f"{cluster.directory}/local_file")
        actual = get_mode_after_chown(cluster.get_path(0, "file"))
    print(f"mode after chown: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
