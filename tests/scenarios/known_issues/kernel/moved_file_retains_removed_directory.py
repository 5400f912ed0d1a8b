"""A removed directory is freed within 60 s, although a file that has left it is still open."""

import os
import time

from fault_cluster import Cluster, exit_with_verdict, get_time, write_file

RECLAIM_TIMEOUT = 61


def main() -> int:
    with Cluster(2) as cluster:
        reader, changer = cluster.get_path(0), cluster.get_path(1)
        expected_count = os.statvfs(reader).f_ffree - 1
        os.mkdir(f"{reader}/job")
        write_file(f"{reader}/job/log", b"line")
        with open(f"{reader}/job/log", "rb"):
            os.rename(f"{changer}/job/log", f"{changer}/log")
            os.rmdir(f"{changer}/job")
            deadline, leaked_count = get_time() + RECLAIM_TIMEOUT, 1
            while leaked_count > 0 and get_time() < deadline:
                time.sleep(1)
                leaked_count = expected_count - os.statvfs(reader).f_ffree
    print(f"records of the directory that stay allocated: expected=0 actual={leaked_count}")
    return int(leaked_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
