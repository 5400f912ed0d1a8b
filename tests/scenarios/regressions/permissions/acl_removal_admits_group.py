"""While another node removes an ACL, a user whom neither state admits cannot open the file.

Before: user::rw, user:4001:rw, group::---, mask::rw, other::--- (mode 0660). After `setfacl -b`:
mode 0600. User 4002 is a member of the owning group, and has no access in either state. It retries
open(O_RDWR) on node 1 while root runs the equivalent of `setfacl -b` once per file on node 0.
--control removes the ACLs while no open() runs.
"""

import ctypes
import multiprocessing
import os
import struct
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv
FILE_COUNT, GROUP_ID, ACL_NAME = 200, 5000, "system.posix_acl_access"
USER_OBJ, USER, GROUP_OBJ, MASK, OTHER, NO_ID = 1, 2, 4, 16, 32, 0xFFFFFFFF


def encode_acl(*entries: tuple[int, int, int]) -> bytes:
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


EXTENDED_ACL = encode_acl(
    (USER_OBJ, 6, NO_ID),
    (USER, 6, 4001),
    (GROUP_OBJ, 0, NO_ID),
    (MASK, 6, NO_ID),
    (OTHER, 0, NO_ID),
)
MINIMAL_ACL = encode_acl((USER_OBJ, 6, NO_ID), (GROUP_OBJ, 0, NO_ID), (OTHER, 0, NO_ID))


def retry_open(directory: str, file_index: ctypes.c_int, refusal_count: ctypes.c_long) -> None:
    os.setgroups([])
    os.setgid(GROUP_ID)
    os.setuid(4002)
    while True:
        try:
            with open(f"{directory}/{file_index.value}", "r+b", buffering=0) as file:
                file.write(b"USER 4002")
        except PermissionError:
            refusal_count.value += 1


def count_overwritten_files(owner_directory: str, user_directory: str) -> int:
    paths = [f"{owner_directory}/{index}" for index in range(FILE_COUNT)]
    for path in paths:
        write_file(path, b"protected")
        os.chown(path, 0, GROUP_ID)
        os.setxattr(path, ACL_NAME, EXTENDED_ACL)
    if IS_CONTROL:
        for path in paths[::2]:
            os.setxattr(path, ACL_NAME, MINIMAL_ACL)
    file_index, refusal_count = multiprocessing.RawValue("i"), multiprocessing.RawValue("q")
    user = multiprocessing.Process(
        target=retry_open, daemon=True, args=(user_directory, file_index, refusal_count)
    )
    user.start()
    for file_index.value, path in enumerate(paths):
        time.sleep(0.02)
        if not IS_CONTROL:
            os.setxattr(path, ACL_NAME, MINIMAL_ACL)
        time.sleep(0.02)
    if not user.is_alive() or refusal_count.value < FILE_COUNT:
        raise RuntimeError(f"the user process failed, refusal_count={refusal_count.value}")
    user.kill()
    user.join()
    return sum(read_file(path) != b"protected" for path in paths)


def run_test() -> int:
    with Cluster(2, arguments=("--acl",)) as cluster:
        os.chmod(cluster.directory, 0o755)
        os.mkdir(cluster.get_path(0, "project"), 0o755)
        count = count_overwritten_files(
            cluster.get_path(0, "project"), cluster.get_path(1, "project")
        )
    print(f"files that user 4002 overwrote: expected 0, actual {count} of {FILE_COUNT}")
    return int(count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
