"""An uninspectable root with all capabilities can change an open file after another node's chown.

No calls overlap. --control runs the daemon in the PID namespace of the caller.
"""

import os
import sys

from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node

CALLS = {"chmod": (0o600,), "chown": (9, 9), "utime": ((1, 1),)}


def main() -> int:
    errors = {}
    with Cluster(1) as cluster, mount_node(cluster, "--control" in sys.argv) as mountpoint:
        for name, arguments in CALLS.items():
            with open(f"{mountpoint}/{name}", "wb", buffering=0) as file:
                file.write(b"data")
                os.chown(cluster.get_path(0, name), 5, 5)
                os.fstat(file.fileno())
                try:
                    getattr(os, name)(file.fileno(), *arguments)
                except OSError as error:
                    errors[name] = error.strerror
    print(f"errors of calls on a descriptor: expected none, actual {errors or 'none'}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
