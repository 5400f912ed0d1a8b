"""Shows that the file position after an O_APPEND write is not the end of its record while other
nodes append.

There is no fault. --control runs all workers on one node.
"""

import multiprocessing
import os
import signal
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file


def append_records(path: str) -> list:
    with open(path, "ab", buffering=0) as file:
        return [
            (record, file.write(record) and file.tell())
            for record in (b"%08d %06d\n" % (os.getpid(), index) for index in range(500))
        ]


def main() -> int:
    with Cluster(4) as cluster:
        paths = [
            cluster.get_path(0 if "--control" in sys.argv else node, "log") for node in range(4)
        ]
        with multiprocessing.Pool(4, signal.signal, (signal.SIGTERM, signal.SIG_DFL)) as pool:
            appends = sum(pool.map_async(append_records, paths, 1).get(180), [])
        content = read_file(paths[0])
    wrong_count = sum(
        content[position - len(record) : position] != record for record, position in appends
    )
    print(f"wrong positions after {len(appends)} appends: expected=0 actual={wrong_count}")
    return int(wrong_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
