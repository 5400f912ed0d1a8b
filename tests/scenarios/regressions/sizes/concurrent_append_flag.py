"""Concurrent RWF_APPEND writes of several nodes keep all fsynced records.

Each worker opens the log, appends one record, fsyncs and closes. There is no fault. --control uses
O_APPEND instead.
"""

import multiprocessing
import os
import signal
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file


def append_records(path: str) -> list:
    records, is_control = (
        [b"%08d %06d\n" % (os.getpid(), index) for index in range(500)],
        "--control" in sys.argv,
    )
    for record in records:
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND * is_control)
        os.pwritev(descriptor, [record], 0, 0 if is_control else os.RWF_APPEND)
        os.fsync(descriptor)
        os.close(descriptor)
    return records


def main() -> int:
    with Cluster(4) as cluster:
        write_file(cluster.get_path(0, "log"), b"")
        with multiprocessing.Pool(4, signal.signal, (signal.SIGTERM, signal.SIG_DFL)) as pool:
            acknowledged = sum(
                pool.map_async(
                    append_records, [cluster.get_path(node, "log") for node in range(4)], 1
                ).get(180),
                [],
            )
        lost_count = len(
            set(acknowledged) - set(read_file(cluster.get_path(0, "log")).splitlines(keepends=True))
        )
    print(f"lost records of {len(acknowledged)} fsynced appends: expected=0 actual={lost_count}")
    return int(lost_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
