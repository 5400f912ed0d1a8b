"""After a rejoin, every node refuses to publish a file that has lost writes, also after a remount.

The refusal ends when an fsync has reported it on a node that has refused, or with a truncation. An
earlier fsync on a node that has lost nothing succeeds.
"""

import errno
import os
import subprocess
from collections.abc import Callable

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from node_log import wait_for_log_line
from uncommitted_changes import evict_node, hold_stores

NAMES = ("synchronized", "truncated")


def get_errno(publish: Callable[[str, str], None], path: str) -> int:
    try:
        publish(path, f"{path}.done")
    except OSError as error:
        return error.errno
    return 0


def synchronize_file(path: str) -> int:
    return subprocess.run(["sync", path], check=False).returncode


def main() -> int:
    with ControlledCluster(3) as cluster:
        for name in NAMES:
            write_file(cluster.get_path(1, name), b"old")
        with hold_stores(cluster, *NAMES):
            evict_node(cluster, 1)
        wait_for_log_line(cluster, 1, b"has rejoined")
        cluster.control_node(1, "stop")
        cluster.control_node(1, "start")
        synchronized, truncated = cluster.get_path(2, NAMES[0]), cluster.get_path(1, NAMES[1])
        actual = [
            synchronize_file(synchronized),
            get_errno(os.link, synchronized),
            get_errno(os.rename, synchronized),
            synchronize_file(synchronized),
            get_errno(os.rename, synchronized),
            get_errno(os.rename, truncated),
        ]
        write_file(cluster.get_path(0, NAMES[1]), b"new")
        actual.append(get_errno(os.rename, truncated))
    expected = [0, errno.EIO, errno.EIO, 1, 0, errno.EIO, 0]
    print(f"results of the calls: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
