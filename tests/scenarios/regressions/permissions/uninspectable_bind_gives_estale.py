"""An uninspectable member of a directory's group can bind a socket after its permissions change.

No calls overlap. --control runs the daemon in the PID namespace of the caller.
"""

import multiprocessing
import os
import socket
import struct
import sys

from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node

USER_ID, GROUP_ID = 4001, 5000
ACL_ENTRIES = [(1, 7, -1), (2, 5, 77), (4, 7, -1), (16, 7, -1), (32, 5, -1)]
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ACL_ENTRIES)


def bind_socket(directory: str, name: str) -> str:
    os.chdir(directory)
    os.setgroups([GROUP_ID])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    try:
        socket.socket(socket.AF_UNIX).bind(name)
    except OSError as error:
        return error.strerror
    return "success"


def bind_as_user(directory: str, name: str) -> str:
    with multiprocessing.Pool(1) as pool:
        return pool.apply(bind_socket, (directory, name))


def main() -> int:
    results, is_traced = {}, "--control" in sys.argv
    with Cluster(1, arguments=["--acl"]) as cluster, mount_node(cluster, is_traced) as mountpoint:
        for variant in ("remote_chgrp", "local_acl"):
            path = f"{mountpoint}/{variant}"
            os.mkdir(path)
            os.chmod(path, 0o775)
            if variant == "remote_chgrp":
                os.chown(cluster.get_path(0, variant), 0, GROUP_ID)
            else:
                os.chown(path, 0, GROUP_ID)
                results["before_acl"] = bind_as_user(path, "first")
                os.setxattr(path, "system.posix_acl_access", ACL)
            os.stat(path)
            results[variant] = bind_as_user(path, "socket")
    print(f"bind: expected success, actual {results}")
    return int(set(results.values()) != {"success"})


if __name__ == "__main__":
    exit_with_verdict(main)
