"""An uninspectable user can change names while another node changes other users' ACL entries.

The directory has the mode 0777 throughout. --control runs the daemon in the caller's PID namespace.
"""

import itertools
import multiprocessing
import os
import struct
import sys
import time
from collections import Counter

from fault_cluster import Cluster, exit_with_verdict, get_time
from pid_namespace import mount_node

USER_ID, DURATION_S = 4001, 10


def alternate_acls(path: str) -> None:
    for user_id in itertools.cycle((77, 78, 79)):
        entries = [(1, 7, -1), (2, 7, user_id), (4, 7, -1), (16, 7, -1), (32, 7, -1)]
        acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
        os.setxattr(path, "system.posix_acl_access", acl)
        time.sleep(0.002)


def collect_results(path: str) -> Counter[str]:
    os.chdir(path)
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    results, deadline = Counter(), get_time() + DURATION_S
    while get_time() < deadline:
        try:
            os.mkdir(str(results.total()))
            results["success"] += 1
        except OSError as error:
            results[error.strerror] += 1
    return results


def main() -> int:
    is_traced = "--control" in sys.argv
    with Cluster(1, arguments=["--acl"]) as cluster, mount_node(cluster, is_traced) as mountpoint:
        path = cluster.get_path(0, "shared")
        os.mkdir(path)
        os.chmod(path, 0o777)
        owner = multiprocessing.Process(target=alternate_acls, args=(path,), daemon=True)
        owner.start()
        with multiprocessing.Pool(1) as pool:
            results = pool.apply(collect_results, (f"{mountpoint}/shared",))
        owner.kill()
        owner.join()
    print(f"mkdir: expected only success, actual {dict(results)}")
    return int(set(results) != {"success"})


if __name__ == "__main__":
    exit_with_verdict(main)
