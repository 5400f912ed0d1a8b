"""Under protocol 1.1, no call sees an inflated size across live returns to 1.1.1.

--control upgrades only to the same binary.
"""

import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor

from fault_cluster import BINARY, MIB, Cluster, exit_with_verdict, get_time, run_rollfs, write_file

DURATION_S, FILE_COUNT = 45, 8


def append_records(path: str, deadline: float) -> None:
    with open(path, "a+b", buffering=0) as log:
        while get_time() < deadline:
            log.write(b"x" * 1000)
            time.sleep(0.003)


def count_zeroed_copies(path: str, deadline: float) -> int:
    count = offset = 0
    with open(path, "rb") as log, open(os.memfd_create("copy"), "rb", buffering=0) as copy:
        while get_time() < deadline:
            copy.seek(0)
            size = os.sendfile(copy.fileno(), log.fileno(), offset, MIB)
            has_zeros = 0 in os.pread(copy.fileno(), size, 0)
            count += has_zeros
            offset += 0 if has_zeros else size
            time.sleep(0.5)
    return count


def count_inflated_sizes(path: str, deadline: float) -> int:
    count = 0
    with open(path, "rb", buffering=0) as log:
        while get_time() < deadline:
            count += log.seek(0, os.SEEK_END) > 1 << 40
            time.sleep(0.02)
    return count


def main() -> int:
    with Cluster(2) as cluster, ProcessPoolExecutor(4 * FILE_COUNT) as executor:
        root = cluster.get_path(0)
        run_rollfs("upgrade", "rollback", root)
        deadline, jobs = get_time() + DURATION_S, []
        for name in map(str, range(FILE_COUNT)):
            write_file(f"{root}/{name}", b"x")
            for job in (count_zeroed_copies, count_inflated_sizes):
                jobs.append(executor.submit(job, f"{root}/{name}", deadline))
            for node in (0, 1):
                executor.submit(append_records, cluster.get_path(node, name), deadline)
        release = BINARY if "--control" in sys.argv else os.environ["ROLLFS_1_1_1_BINARY"]
        while get_time() < deadline:
            for binary in (release, BINARY):
                time.sleep(0.05)
                run_rollfs("upgrade", "node", root, "--binary", binary)
        counts = [job.result() for job in jobs]
    print(f"copies with zeros and inflated sizes, per file: expected none, actual {counts}")
    return int(any(counts[1::2]))  # Zeros also occur without inflated sizes.


if __name__ == "__main__":
    exit_with_verdict(main)
