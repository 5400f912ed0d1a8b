"""A user whom every state of a directory excludes cannot open a file in it.

Node 0 gives the directory to another group and then grants the owning group access in its ACL. It
undoes both in reverse order. Members of the first group keep trying on node 1.
--control omits the changes of the group.
"""

import multiprocessing
import os
import random
import struct
import sys
import time
from multiprocessing.sharedctypes import Synchronized

from fault_cluster import Cluster, exit_with_verdict, get_time, write_file

USER_ID, USER_GROUP_ID, OTHER_GROUP_ID = 1001, 2001, 3000
PROCESS_COUNT = 4
DURATION_S = 15


def set_acl(path: str, group_bits: int) -> None:
    """Sets u::rwx,u:5:rwx,g::GROUP_BITS,m::rwx,o::---."""
    entries = [(1, 7, -1), (2, 7, 5), (4, group_bits, -1), (16, 7, -1), (32, 0, -1)]
    value = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(path, "system.posix_acl_access", value)


def run_user(path: str, deadline: float, admission_count: "Synchronized[int]") -> None:
    os.chdir(path)
    os.setgroups([])
    os.setgid(USER_GROUP_ID)
    os.setuid(USER_ID)
    while get_time() < deadline:
        try:
            os.close(os.open("project/file", os.O_RDWR))
        except OSError:
            continue
        with admission_count.get_lock():
            admission_count.value += 1


def main() -> int:
    with Cluster(2, arguments=["--acl"]) as cluster:
        path = cluster.get_path(0, "project")
        os.mkdir(path, 0o700)
        os.chown(path, 0, OTHER_GROUP_ID)
        write_file(f"{path}/file", b"private")
        os.chmod(f"{path}/file", 0o666)
        context = multiprocessing.get_context("fork")
        admission_count = context.Value("i", 0)
        deadline = get_time() + DURATION_S
        arguments = (cluster.get_path(1), deadline, admission_count)
        processes = [context.Process(target=run_user, args=arguments) for _ in range(PROCESS_COUNT)]
        for process in processes:
            process.start()
        cycle_count = 0
        while get_time() < deadline:
            os.chown(path, 0, OTHER_GROUP_ID)
            set_acl(path, 7)
            time.sleep(random.uniform(0, 0.005))
            set_acl(path, 0)
            os.chown(path, 0, OTHER_GROUP_ID if "--control" in sys.argv else USER_GROUP_ID)
            time.sleep(random.uniform(0, 0.005))
            cycle_count += 1
        for process in processes:
            process.join()
    print(f"successful opens in {cycle_count} cycles: expected 0, actual {admission_count.value}")
    return 2 if any(process.exitcode for process in processes) else int(admission_count.value > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
