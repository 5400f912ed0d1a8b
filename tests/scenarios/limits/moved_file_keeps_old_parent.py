"""A removed directory is freed at the close of a file that another node has moved out of it."""

import os
import time

from fault_cluster import Cluster, exit_with_verdict, write_file

RECLAIM_TIMEOUT = 61


def main() -> int:
    with Cluster(2) as cluster:
        local = cluster.get_path(0)
        changer = cluster.get_path(1)
        expected_count = os.statvfs(local).f_ffree - 1
        os.mkdir(f"{local}/job")
        write_file(f"{local}/job/log", b"line")
        with open(f"{local}/job/log", "rb"):
            os.rename(f"{changer}/job/log", f"{changer}/log")
            os.rmdir(f"{changer}/job")
        for _ in range(RECLAIM_TIMEOUT):
            time.sleep(1)
            leaked_count = expected_count - os.statvfs(local).f_ffree
            if leaked_count <= 0:
                break
    print(f"records of the directory that stay allocated: expected=0 actual={leaked_count}")
    return int(leaked_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
