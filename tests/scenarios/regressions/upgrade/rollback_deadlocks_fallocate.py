"""A rollback completes while fallocate extends files that another node has open.

--control extends them with ftruncate.
"""

import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict, get_time, run_rollfs

JOB_COUNT, ROUND_COUNT, BLOCK_SIZE = 8, 10, 4096


def extend_file(cluster: Cluster, name: str, stop_event: threading.Event) -> float:
    """Returns the duration of the longest call."""
    size, longest_duration = 0, 0.0
    with open(cluster.get_path(1, name), "wb") as file, open(cluster.get_path(0, name), "rb"):
        while not stop_event.is_set():
            size, start_time = size + BLOCK_SIZE, get_time()
            if "--control" in sys.argv:
                os.ftruncate(file.fileno(), size)
            else:
                os.posix_fallocate(file.fileno(), size - BLOCK_SIZE, BLOCK_SIZE)
            longest_duration = max(longest_duration, get_time() - start_time)
    return longest_duration


def main() -> int:
    with (
        Cluster(2, size="4G") as cluster,
        ThreadPoolExecutor(JOB_COUNT) as executor,
    ):
        stop_event = threading.Event()
        jobs = [
            executor.submit(extend_file, cluster, f"file{index}", stop_event)
            for index in range(JOB_COUNT)
        ]
        try:
            for command in ("rollback", "finalize") * ROUND_COUNT:
                time.sleep(0.3)
                result = run_rollfs("upgrade", command, cluster.get_path(0), check=False)
                print(result.stderr, end="")
                logs = "".join(log.read_text() for log in Path(cluster.directory, "logs").iterdir())
                if abandoned_count := logs.count("did not prepare for protocol"):
                    break
        finally:
            stop_event.set()
        duration = max(job.result() for job in jobs)
    print(f"abandoned changes: expected 0, actual {abandoned_count}; longest call {duration:.1f} s")
    return int(abandoned_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
