"""A node that only an overlay uses follows remote changes, and leaves when that is unmounted.

No mount table has node 1. Node 0 keeps changing the owner of a directory that node 1 knows, so the
worker of node 1 is never idle, and its own mount must not keep the filesystem mounted.
"""

import os
import subprocess
import time

from fault_cluster import Cluster, exit_with_verdict, get_time
from overlay import USER_ID, mount_overlay

DEPARTURE_TIMEOUT = 30


def main() -> int:
    with Cluster(2) as cluster:
        directory = cluster.get_path(0, "job")
        os.mkdir(directory)
        with mount_overlay(cluster.get_path(1)):
            descriptor = os.open(cluster.get_path(1, "job"), os.O_RDONLY)
            subprocess.run(["umount", "--lazy", cluster.get_path(1)], check=True)
            os.chown(directory, USER_ID, 0)
            os.seteuid(USER_ID)
            try:
                os.fchmod(descriptor, 0o700)
                is_owner = True
            except PermissionError:
                is_owner = False
            os.seteuid(0)
            os.close(descriptor)
        deadline, member_count = get_time() + DEPARTURE_TIMEOUT, 2
        while member_count > 1 and get_time() < deadline:
            for user_id in range(10):
                os.chown(directory, user_id, 0)
                time.sleep(0.02)
            status = cluster.get_status(0)
            member_count = len(status["members"]) if status else member_count
    print(f"fchmod by the new owner, members: expected=(True, 1) actual={is_owner, member_count}")
    return int((is_owner, member_count) != (True, 1))


if __name__ == "__main__":
    exit_with_verdict(main)
