"""An uninspectable root can change the mode of an open file while another node changes its owner.

--control runs the daemon in the PID namespace of the caller.
"""

import errno
import os
import random
import sys

from contention import check_calls, repeat_in_background
from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node


def main() -> int:
    with (
        Cluster(1) as cluster,
        mount_node(cluster, "--control" in sys.argv) as root,
        open(f"{root}/file", "wb") as file,
        repeat_in_background(
            lambda: os.chown(cluster.get_path(0, "file"), random.randrange(5, 100), -1)
        ),
    ):
        return check_calls(lambda: os.chmod(file.fileno(), 0o600), errno.ESTALE)


if __name__ == "__main__":
    exit_with_verdict(main)
