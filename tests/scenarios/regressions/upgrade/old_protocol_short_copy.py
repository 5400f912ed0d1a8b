"""Under protocol 1.3, sendfile() includes the fsynced append of another node.

There is no fault. --control stays at protocol 1.4.
"""

import os
import sys

from fault_cluster import (
    MIB,
    Cluster,
    exit_with_verdict,
    run_rollfs,
    write_file,
)


def main() -> int:
    with Cluster(2) as cluster:
        if "--control" not in sys.argv:
            run_rollfs("upgrade", "rollback", cluster.get_path(0))
        write_file(cluster.get_path(0, "log"), bytes(1000))
        with open(cluster.get_path(1, "log"), "rb") as source:
            write_file(cluster.get_path(0, "log"), bytes(1000), "ab")
            target, size = os.memfd_create("copy"), 0
            while count := os.sendfile(target, source.fileno(), size, MIB):
                size += count
    print(f"bytes copied: expected=2000 actual={size}")
    return int(size != 2000)


if __name__ == "__main__":
    exit_with_verdict(main)
