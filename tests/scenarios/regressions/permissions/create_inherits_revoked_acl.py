"""After a recursive removal of an ACL entry has returned, no file in the directory has that entry.

Node 0 runs the steps of `setfacl -R`: it changes the default ACL, lists the directory and changes
each file. Node 1 creates files meanwhile, each of which must be listed or inherit the new default.
--control creates them on node 0.
"""

import os
import random
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, get_time

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
# u::rwx,u:1001:rwx,g::---,m::rwx,o::---
ENTRIES = [(1, 7, -1), (2, 7, 1001), (4, 0, -1), (16, 7, -1), (32, 0, -1)]
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ENTRIES)
DURATION_S = 10


def create_files(path: str) -> None:
    for index in range(8):
        os.close(os.open(f"{path}/{index}", os.O_WRONLY | os.O_CREAT, 0o666))


def main() -> int:
    trial_count = violation_count = 0
    with Cluster(2, arguments=["--acl"]) as cluster, ThreadPoolExecutor(1) as executor:
        deadline = get_time() + DURATION_S
        while get_time() < deadline:
            trial_count += 1
            path = cluster.get_path(0, str(trial_count))
            os.mkdir(path)
            os.setxattr(path, DEFAULT_ACL, ACL)
            node = 0 if "--control" in sys.argv else 1
            creation = executor.submit(create_files, cluster.get_path(node, str(trial_count)))
            time.sleep(random.uniform(0, 0.02))
            os.removexattr(path, DEFAULT_ACL)
            for name in os.listdir(path):
                os.removexattr(f"{path}/{name}", ACCESS_ACL)
            creation.result()
            violation_count += any(os.listxattr(f"{path}/{name}") for name in os.listdir(path))
    print(f"trials with a remaining ACL: expected 0, actual {violation_count} of {trial_count}")
    return int(violation_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
