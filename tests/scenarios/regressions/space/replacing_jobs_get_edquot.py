"""Jobs that together stay within a quota get no EDQUOT, however their calls interleave.

Each job keeps replacing one file that another node has read, and the limits have room for exactly
one file per job. --control doubles the limits.
"""

import errno
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import KIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file

NODE_COUNT, JOB_COUNT, ROUND_COUNT, FILE_SIZE = 4, 8, 40, 64 * KIB
PERIOD = 0.1


def replace_file(cluster: Cluster, job: int) -> int:
    """Returns the number of refusals."""
    error_count = 0
    for index in range(ROUND_COUNT):
        name = f"tree/{job}/{index}"
        try:
            write_file(cluster.get_path(job % NODE_COUNT, name), bytes(FILE_SIZE))
            read_file(cluster.get_path((job + 1) % NODE_COUNT, name))
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
            error_count += 1
        time.sleep(max(0, PERIOD - time.monotonic() % PERIOD))  # All jobs unlink at once.
        if os.path.exists(path := cluster.get_path((job + index) % NODE_COUNT, name)):
            os.unlink(path)
    return error_count


def main() -> int:
    file_count = JOB_COUNT * (2 if "--control" in sys.argv else 1)
    with Cluster(NODE_COUNT, "256M") as cluster, ThreadPoolExecutor(JOB_COUNT) as executor:
        for job in range(JOB_COUNT):
            os.makedirs(cluster.get_path(0, f"tree/{job}"))
        limits = ["--inodes", 1 + JOB_COUNT + file_count, "--capacity", file_count * FILE_SIZE]
        run_rollfs("quota", "set", cluster.get_path(0), "--path", "/tree", *limits)
        error_count = sum(executor.map(lambda job: replace_file(cluster, job), range(JOB_COUNT)))
    print(f"EDQUOT in {JOB_COUNT * ROUND_COUNT} rounds: expected=0 actual={error_count}")
    return int(error_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
