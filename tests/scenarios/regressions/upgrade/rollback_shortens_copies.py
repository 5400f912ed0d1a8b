"""Rollbacks, which alternate with `upgrade finalize`, do not suspend the exchange of sizes.
For each of 8 logs, a thread appends and fsyncs a record on node 1, and then copies it with sendfile
through a descriptor on node 2. Meanwhile the operator runs `upgrade rollback` 10 times.
--control runs `upgrade status` instead.
"""

import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from fault_cluster import Cluster, exit_with_verdict, run_rollfs

LOG_COUNT = 8
RECORD = b"record\n"


def count_short_copies(cluster: Cluster, name: str, stop_event: Event) -> int:
    short_count = offset = 0
    with (
        open(cluster.get_path(1, name), "ab", buffering=0) as writer,
        open(cluster.get_path(2, name), "rb") as reader,
        open(os.memfd_create("copy"), "wb") as copy,
    ):
        while not stop_event.is_set():
            writer.write(RECORD)
            os.fsync(writer.fileno())
            short_count += os.sendfile(copy.fileno(), reader.fileno(), offset, len(RECORD)) != len(
                RECORD
            )
            offset += len(RECORD)
    return short_count


def run_test() -> int:
    is_control = "--control" in sys.argv
    with Cluster(3) as cluster, ThreadPoolExecutor(LOG_COUNT) as executor:
        stop_event = threading.Event()
        futures = [
            executor.submit(count_short_copies, cluster, f"log-{index}", stop_event)
            for index in range(LOG_COUNT)
        ]
        try:
            for _ in range(10):
                time.sleep(0.3)
                run_rollfs("upgrade", "status" if is_control else "rollback", cluster.get_path(1))
                run_rollfs("upgrade", "finalize", cluster.get_path(1))
        finally:
            stop_event.set()
        short_count = sum(future.result(timeout=60) for future in futures)
        assert cluster.get_status(0)["protocol_version"] == "1.4"
    print(f"sendfile calls that missed an fsynced record: expected 0, actual {short_count}")
    return int(short_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
