"""Root outside the daemon's PID namespace can call chown on another user's set-ID file.

--control runs the daemon in the PID namespace of the caller.
"""

import os
import sys

from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node
from uncommitted_changes import get_error


def main() -> int:
    results = []
    with Cluster(1) as cluster, mount_node(cluster, "--control" in sys.argv) as mountpoint:
        for user_id in (-1, 1002):
            os.mknod(path := f"{mountpoint}/program{user_id}")
            os.chown(path, 1001, 1001)
            os.chmod(path, 0o6755)
            results.append((get_error(os.chown, path, user_id, -1), oct(os.stat(path).st_mode)))
    expected = [(0, "0o100755")] * 2
    print(f"errno of chown and mode: {expected=} actual={results}")
    return int(results != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
