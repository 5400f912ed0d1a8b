"""Shrinking a preallocated, sparse file that release 1.2.0 has written keeps the daemon running.

--control writes the files with the executable under test.
"""

import os
import sys

from fault_cluster import BINARY, KIB, Cluster, exit_with_verdict, read_file
from releases import convert_offline

BLOCK_SIZE, EXTENT_COUNTS = 4 * KIB, range(14, 24)


def main() -> int:
    writer = BINARY if "--control" in sys.argv else os.environ["ROLLFS_1_2_0_BINARY"]
    with Cluster(1, "1G", ["--binary", writer]) as cluster:
        for extent_count in EXTENT_COUNTS:
            with open(cluster.get_path(0, str(extent_count)), "wb") as file:
                for index in range(extent_count):
                    os.posix_fallocate(file.fileno(), index * 8 * BLOCK_SIZE, 4 * BLOCK_SIZE)
        convert_offline(cluster)
        errors = {}
        for extent_count in EXTENT_COUNTS:
            path = cluster.get_path(0, str(extent_count))
            try:
                os.truncate(path, os.stat(path).st_size - BLOCK_SIZE)
            except OSError as error:
                errors[extent_count] = error.strerror
        log_lines = read_file(f"{cluster.directory}/logs/node-0.log").decode().splitlines()
    failed_checks = [line for line in log_lines if "check failed" in line.lower()]
    print(f"expected no error, actual {errors=} {failed_checks[:2]=}")
    return int(bool(errors or failed_checks))


if __name__ == "__main__":
    exit_with_verdict(main)
