"""A directory takes a remotely removed name in a parent that the daemon may not search.

getcwd and the mounts below it must stay intact. --control leaves the daemon its capabilities.
"""

import os
import sys

from contention import USER_ID
from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_restricted_node
from regressions.names.reused_name_breaks_getcwd import check_name_reuse


def main() -> int:
    with Cluster(1) as cluster, mount_restricted_node(cluster, "--control" in sys.argv) as root:
        os.mkdir(remote := cluster.get_path(0, "home"), 0o700)
        os.chown(remote, USER_ID, USER_ID)
        try:
            return check_name_reuse(f"{root}/home", remote, remote)
        finally:
            os.chdir("/")


if __name__ == "__main__":
    exit_with_verdict(main)
