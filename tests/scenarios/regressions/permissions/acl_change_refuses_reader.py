"""While another node changes an ACL, a user whom both ACLs permit to read can open the file.

--control applies both ACLs, but never during an open.
"""

import multiprocessing
import os
import struct
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv
USER_ID = 1001
CHANGE_COUNT = 1000
ACLS = [
    [(0x01, 6, -1), (0x02, 4, USER_ID), (0x04, 0, -1), (0x10, 4, -1), (0x20, 0, -1)],  # u:1001:r
    [(0x01, 6, -1), (0x04, 4, -1), (0x20, 4, -1)],  # Mode 0644.
]


def set_acl(path: str, index: int) -> None:
    entries = b"".join(struct.pack("<HHi", *entry) for entry in ACLS[index % 2])
    os.setxattr(path, "system.posix_acl_access", struct.pack("<I", 2) + entries)


def change_acls(path: str) -> None:
    for index in range(CHANGE_COUNT):
        set_acl(path, index)


def is_refused(path: str) -> bool:
    os.setegid(USER_ID)
    os.seteuid(USER_ID)
    try:
        read_file(path)
    except PermissionError:
        return True
    finally:
        os.seteuid(0)
        os.setegid(0)
    return False


def run_test() -> int:
    os.setgroups([])
    results = []
    with Cluster(2, arguments=["--acl"]) as cluster:
        reader_path, owner_path = (cluster.get_path(node, "file") for node in range(2))
        write_file(owner_path, b"data")
        set_acl(owner_path, 1)
        if IS_CONTROL:
            for index in range(CHANGE_COUNT):
                set_acl(owner_path, index)
                results.append(is_refused(reader_path))
        else:
            process = multiprocessing.Process(target=change_acls, args=(owner_path,))
            process.start()
            while process.is_alive():
                results.append(is_refused(reader_path))
            if process.exitcode:
                raise RuntimeError(f"change_acls failed with exitcode={process.exitcode}")
    print(f"{sum(results)} of {len(results)} opens failed with EACCES")
    return int(any(results))


if __name__ == "__main__":
    exit_with_verdict(run_test)
