"""Files can be removed from a volume without a free inode, also under a snapshot.

--control omits the snapshot.
"""

import errno
import itertools
import os
import sys
from collections import Counter

from fault_cluster import Cluster, exit_with_verdict, run_rollfs
from uncommitted_changes import get_error

FILE_COUNT = 500


def main() -> int:
    with Cluster(1, "64M", ["--disk-latency", "0us"]) as cluster:
        paths = [cluster.get_path(0, f"old-{index}") for index in range(FILE_COUNT)]
        for path in paths:
            os.mknod(path)
        if "--control" not in sys.argv:
            run_rollfs("snapshot", "create", cluster.get_path(0), "monday")
        for index in itertools.count():
            if error := get_error(os.mknod, cluster.get_path(0, f"new-{index}")):
                assert error == errno.ENOSPC, f"unexpected {error=}"
                break
        errors = Counter(get_error(os.unlink, path) for path in paths)
    print(f"errors of unlink: expected only 0, actual {dict(errors)}")
    return int(set(errors) != {0})


if __name__ == "__main__":
    exit_with_verdict(main)
