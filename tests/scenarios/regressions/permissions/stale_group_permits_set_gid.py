"""After a remote chgrp, the owner cannot make a program set-group-ID for a foreign group.

The kernel decides with its cached group, and the daemon does not repeat that check.
--control calls chgrp on the node of the descriptor.
"""

import os
import stat
import struct
import sys

from fault_cluster import Cluster, exit_with_verdict

IS_CONTROL = "--control" in sys.argv
USER_ID, FOREIGN_GROUP_ID = 1001, 2002
ACL_ENTRIES = [(0x01, 7, -1), (0x04, 5, -1), (0x20, 5, -1)]  # u::rwx,g::r-x,o::r-x
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ACL_ENTRIES)


def call_as_owner(call: str, descriptor: int) -> None:
    os.setegid(USER_ID)
    os.seteuid(USER_ID)
    try:
        if call == "fchmod":
            os.fchmod(descriptor, 0o2755)
        elif call == "fsetxattr":
            os.setxattr(descriptor, "system.posix_acl_access", ACL)
        else:
            os.fchown(descriptor, -1, FOREIGN_GROUP_ID)
    except PermissionError:
        if call != "fchown":
            raise
    finally:
        os.seteuid(0)
        os.setegid(0)


def run_test() -> int:
    os.setgroups([])
    failure_count = 0
    with Cluster(2, arguments=["--acl"]) as cluster:
        for call, old_group, new_group, mode in [
            ("fchmod", USER_ID, FOREIGN_GROUP_ID, 0o755),
            ("fsetxattr", USER_ID, FOREIGN_GROUP_ID, 0o2750),
            ("fchown", FOREIGN_GROUP_ID, USER_ID, 0o755),
        ]:
            descriptor = os.open(cluster.get_path(0, call), os.O_CREAT | os.O_RDONLY)
            os.fchown(descriptor, USER_ID, old_group)
            path = cluster.get_path(0 if IS_CONTROL else 1, call)
            os.chown(path, -1, new_group)
            os.chmod(path, mode)
            call_as_owner(call, descriptor)
            os.close(descriptor)
            status = os.stat(path)
            actual = (oct(stat.S_IMODE(status.st_mode)), status.st_gid)
            expected = (oct(0o755), new_group)
            print(f"mode and group after {call}: expected {expected}, actual {actual}")
            failure_count += actual != expected
    return int(failure_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
