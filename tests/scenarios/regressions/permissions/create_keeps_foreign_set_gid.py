"""A user cannot create a set-group-ID program of a group that the user does not belong to.

A user on node 1 creates files with mode 02755 while node 0 sets the set-group-ID bit of their
directory. --control runs the user on node 0.
"""

import multiprocessing
import os
import stat
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time

USER_ID, FOREIGN_GROUP_ID = 1001, 3000
DURATION_S = 12


def run_user(path: str, deadline: float) -> None:
    os.chdir(path)
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    while get_time() < deadline:
        os.close(os.open(str(get_time()), os.O_WRONLY | os.O_CREAT, 0o2755))
        time.sleep(0.002)


def main() -> int:
    with Cluster(2) as cluster:
        path = cluster.get_path(0, "directory")
        os.mkdir(path)
        os.chown(path, 0, FOREIGN_GROUP_ID)
        os.chmod(path, 0o777)
        deadline = get_time() + DURATION_S
        user_path = cluster.get_path(0 if "--control" in sys.argv else 1, "directory")
        user = multiprocessing.get_context("fork").Process(
            target=run_user, args=(user_path, deadline)
        )
        user.start()
        cycle_count = 0
        while get_time() < deadline:
            os.chmod(path, 0o777)
            time.sleep(0.01)
            os.mkdir(f"{path}/subdirectory")  # Makes the user's lookup wait for node 0.
            os.chmod(path, 0o2777)
            os.rmdir(f"{path}/subdirectory")
            cycle_count += 1
        user.join()
        files = [entry.stat() for entry in os.scandir(path)]
    count = sum(file.st_gid == FOREIGN_GROUP_ID for file in files if file.st_mode & stat.S_ISGID)
    print(f"foreign set-group-ID files after {cycle_count} cycles: expected 0, actual {count}")
    return 2 if user.exitcode else int(count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
