"""An uninspectable caller's slow read into a shared mapping keeps its data, or msync fails.

The source is a second volume whose disk pauses. Meanwhile the target's node writes back another
large mapping. --control runs the daemon in the PID namespace of the reader.
"""

import sys

from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node
from slow_mapped_read import run_slow_read, write_back_other_file


def main() -> int:
    with Cluster(1) as cluster, mount_node(cluster, "--control" in sys.argv) as mountpoint:
        error, lost_size = run_slow_read(
            cluster, mountpoint, lambda: write_back_other_file(cluster, mountpoint)
        )
    print(f"bytes lost silently: expected=0 actual={lost_size}; {error=}")
    return int(lost_size > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
