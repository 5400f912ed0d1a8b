"""An uninspectable open with O_CREAT succeeds while another node keeps creating and removing it.

The caller needs a supplementary group. --control runs the daemon in the caller's PID namespace.
"""

import errno
import os
import sys

from contention import GROUP_ID, check_calls, repeat_in_background
from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node


def open_and_remove(path: str) -> None:
    os.close(os.open(path, os.O_CREAT | os.O_RDWR, 0o660))
    os.unlink(path)


def main() -> int:
    os.umask(0o002)
    with Cluster(2) as cluster, mount_node(cluster, "--control" in sys.argv) as root:
        os.chown(root, 0, GROUP_ID)
        os.chmod(root, 0o2777)
        os.chdir(root)
        with repeat_in_background(
            lambda: open_and_remove(cluster.get_path(0, "lock")),
            lambda: open_and_remove(cluster.get_path(1, "lock")),
        ):
            result = check_calls(lambda: open_and_remove("lock"), errno.ESTALE, True)
        os.chdir("/")
        return result


if __name__ == "__main__":
    exit_with_verdict(main)
