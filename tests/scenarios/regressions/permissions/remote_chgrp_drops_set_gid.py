"""After another node's chgrp, the owner's fchmod sets the set-group-ID bit of a directory.

The owner is a member of the new group, but not of the old one. --control runs chgrp on that node.
"""

import os
import stat
import sys

from fault_cluster import Cluster, exit_with_verdict

USER_ID, OLD_GROUP_ID, NEW_GROUP_ID = 1001, 3000, 2002
EXPECTED_MODE = 0o2775


def main() -> int:
    with Cluster(2) as cluster:
        path = cluster.get_path(1 if "--control" in sys.argv else 0, "directory")
        os.mkdir(path)
        os.chown(path, USER_ID, OLD_GROUP_ID)
        descriptor = os.open(cluster.get_path(1, "directory"), os.O_RDONLY)
        os.chown(path, -1, NEW_GROUP_ID)
        os.setgroups([NEW_GROUP_ID])
        os.seteuid(USER_ID)
        try:
            os.fchmod(descriptor, EXPECTED_MODE)
        finally:
            os.seteuid(0)
        os.close(descriptor)
        actual_mode = stat.S_IMODE(os.stat(path).st_mode)
    print(f"mode after fchmod: expected {EXPECTED_MODE:o}, actual {actual_mode:o}")
    return int(actual_mode != EXPECTED_MODE)


if __name__ == "__main__":
    exit_with_verdict(main)
