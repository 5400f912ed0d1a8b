"""A slow read into a shared mapping keeps its data, or msync fails, if its source has been closed.

The source is a second volume whose disk pauses. Meanwhile another thread closes its descriptor, and
the target's node writes back another large mapping. --control keeps the descriptor.
"""

import sys

from fault_cluster import Cluster, exit_with_verdict
from slow_mapped_read import run_slow_read, write_back_other_file


def main() -> int:
    with Cluster(2) as cluster:
        mountpoint = cluster.get_path(1)
        error, lost_size = run_slow_read(
            cluster,
            mountpoint,
            lambda: write_back_other_file(cluster, mountpoint),
            closes_source="--control" not in sys.argv,
        )
    print(f"bytes lost silently: expected=0 actual={lost_size}; {error=}")
    return int(lost_size > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
