"""During the removal of an ACL, an excluded group member reads no `user.` attribute.

The user is a member of the owning group, which has no permission. The mask of the ACL has all.
--control leaves the ACL in place.
"""

import multiprocessing
import os
import struct
import sys
import time
from ctypes import c_long

from fault_cluster import Cluster, exit_with_verdict

DIRECTORY_COUNT, GROUP_ID, ACL_NAME = 100, 5000, "system.posix_acl_access"
USER_OBJ, USER, GROUP_OBJ, MASK, OTHER = 1, 2, 4, 16, 32


def set_acl(path: str, permissions: dict[int, int]) -> None:
    entries = (struct.pack("<HHI", tag, bits, 4001) for tag, bits in permissions.items())
    os.setxattr(path, ACL_NAME, struct.pack("<I", 2) + b"".join(entries))


def retry_getxattr(root: str, index: c_long, refusal_count: c_long, success_count: c_long) -> None:
    descriptors = [os.open(f"{root}/{name}", os.O_RDONLY) for name in range(DIRECTORY_COUNT)]
    os.setgroups([])
    os.setgid(GROUP_ID)
    os.setuid(4002)
    while True:
        try:
            os.getxattr(descriptors[index.value], "user.secret")
            success_count.value += 1
        except PermissionError:
            refusal_count.value += 1


def run_test() -> int:
    with Cluster(2, arguments=("--acl",)) as cluster:
        os.chmod(cluster.directory, 0o755)
        paths = [cluster.get_path(0, str(index)) for index in range(DIRECTORY_COUNT)]
        for path in paths:
            os.mkdir(path)
            os.setxattr(path, "user.secret", b"value")
            os.chown(path, 0, GROUP_ID)
            set_acl(path, {USER_OBJ: 7, USER: 7, GROUP_OBJ: 0, MASK: 7, OTHER: 0})
        index, refusal_count, success_count = (multiprocessing.RawValue("l") for _ in range(3))
        user = multiprocessing.Process(
            target=retry_getxattr,
            daemon=True,
            args=(cluster.get_path(1), index, refusal_count, success_count),
        )
        user.start()
        for index.value, path in enumerate(paths):
            time.sleep(0.02)
            if "--control" not in sys.argv:
                set_acl(path, {USER_OBJ: 7, GROUP_OBJ: 0, OTHER: 0})
            time.sleep(0.02)
        if not user.is_alive() or refusal_count.value < DIRECTORY_COUNT:
            raise RuntimeError(f"the user process failed, refusal_count={refusal_count.value}")
        user.kill()
        user.join()
    print(f"reads by user 4002: expected 0, actual {success_count.value}")
    return int(success_count.value > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
