"""An uninspectable caller can read the ACL of a file after another node's chown.

No calls overlap. --control runs the daemon in the PID namespace of the caller.
"""

import os
import struct
import sys

from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node

ACCESS_ACL = "system.posix_acl_access"
ACL_ENTRIES = [(1, 7, -1), (2, 5, 77), (4, 7, -1), (16, 7, -1), (32, 5, -1)]
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ACL_ENTRIES)


def query_acl(target: str | int) -> str:
    try:
        os.getxattr(target, ACCESS_ACL)
    except OSError as error:
        return error.strerror
    return "success"


def main() -> int:
    results, is_traced = {}, "--control" in sys.argv
    with Cluster(1, arguments=["--acl"]) as cluster, mount_node(cluster, is_traced) as mountpoint:
        for name in ("path", "path_after_stat", "descriptor"):
            path = f"{mountpoint}/{name}"
            os.mknod(path)
            os.setxattr(path, ACCESS_ACL, ACL)
            target = os.open(path, os.O_RDONLY) if name == "descriptor" else path
            os.chown(cluster.get_path(0, name), 5, 5)
            if name == "path_after_stat":
                os.stat(path)
            results |= {f"{name} {attempt}": query_acl(target) for attempt in range(3)}
        os.close(target)
    errors = {name: result for name, result in results.items() if result != "success"}
    print(f"errors of getxattr: expected none, actual {errors or 'none'}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)
