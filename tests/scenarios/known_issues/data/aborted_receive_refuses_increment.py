"""After `snapshot receive --abort`, the replica accepts the increment without --force.

The truncated increment removes a file, which the abort recreates with another inode.
--control omits the abort.
"""

import os
import sys

from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs, write_file
from snapshot_transfer import receive_stream, send_snapshot
from tree_comparison import assert_same_tree


def main() -> int:
    with Cluster(1) as cluster:
        root, replica = cluster.get_path(0), cluster.get_path(0, "replica")
        os.mkdir(f"{root}/show")
        write_file(f"{root}/show/removed", b"data")
        run_rollfs("snapshot", "create", root, "monday")
        receive_stream(replica, send_snapshot(root, "monday", "--path", "show"), "--name", "first")
        os.unlink(f"{root}/show/removed")
        write_file(f"{root}/show/added", os.urandom(8 * MIB))
        run_rollfs("snapshot", "create", root, "tuesday")
        stream = send_snapshot(root, "tuesday", "--from", "monday", "--path", "show")
        receive_stream(replica, stream[:-1], "--name", "second", check=False)
        assert not os.path.exists(f"{replica}/removed"), "the transfer has not removed the file"
        if "--control" not in sys.argv:
            receive_stream(replica, b"", "--abort")
            assert_same_tree(f"{root}/.snapshots/monday/show", replica)
        result = receive_stream(replica, stream, "--name", "second", check=False)
    print(f"exit status: expected=0 actual={result.returncode} {result.stderr}")
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
