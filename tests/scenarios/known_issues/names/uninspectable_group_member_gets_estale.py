"""An uninspectable group member can change names while another node changes others' permissions.

--control runs the daemon in the PID namespace of the caller.
"""

import errno
import os
import secrets
import sys

from contention import GROUP_ID, check_calls, repeat_in_background
from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node


def alternate_permissions(path: str) -> None:
    for user_id, mode in ((77, 0o775), (78, 0o770)):
        os.chown(path, user_id, GROUP_ID)
        os.chmod(path, mode)


def main() -> int:
    with Cluster(1) as cluster, mount_node(cluster, "--control" in sys.argv) as root:
        os.mkdir(remote := cluster.get_path(0, "shared"))
        alternate_permissions(remote)
        os.chdir(f"{root}/shared")
        with repeat_in_background(lambda: alternate_permissions(remote)):
            result = check_calls(lambda: os.mkdir(secrets.token_hex(8)), errno.ESTALE, True)
        os.chdir("/")
        return result


if __name__ == "__main__":
    exit_with_verdict(main)
