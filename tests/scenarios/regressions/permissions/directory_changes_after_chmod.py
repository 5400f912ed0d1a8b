"""Once chmod has made a directory read-only, a user on another node can no longer change it.

A user on node 1 keeps creating and removing a file. Node 0 removes the write permission, and then
lists the directory twice. --control runs the user on node 0.
"""

import contextlib
import multiprocessing
import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time

USER_ID = 1001
DURATION_S = 8


def run_user(path: str, deadline: float) -> None:
    os.chdir(path)
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    while get_time() < deadline:
        with contextlib.suppress(PermissionError, FileExistsError):
            os.close(os.open("file", os.O_WRONLY | os.O_CREAT | os.O_EXCL))
        with contextlib.suppress(PermissionError, FileNotFoundError):
            os.unlink("file")


def check_changes(cluster: Cluster) -> int:
    path = cluster.get_path(0, "directory")
    os.mkdir(path)
    deadline = get_time() + DURATION_S
    user_path = cluster.get_path(0 if "--control" in sys.argv else 1, "directory")
    user = multiprocessing.get_context("fork").Process(target=run_user, args=(user_path, deadline))
    user.start()
    trial_count = change_count = 0
    while get_time() < deadline:
        os.chmod(path, 0o777)
        time.sleep(0.02)
        os.chmod(path, 0o555)
        names = os.listdir(path)
        time.sleep(0.02)
        change_count += os.listdir(path) != names
        trial_count += 1
    user.join()
    print(f"changes of a read-only directory: expected 0, actual {change_count} of {trial_count}")
    return 2 if user.exitcode else int(change_count > 0)


def main() -> int:
    with Cluster(2) as cluster:
        return check_changes(cluster)


if __name__ == "__main__":
    exit_with_verdict(main)
