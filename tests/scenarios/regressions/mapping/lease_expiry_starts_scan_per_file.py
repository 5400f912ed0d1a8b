"""A lease expiry starts one scan of /proc at a time, however many mapped files are dirty.

A scan per file exhausted the task IDs of the machine (B13). The stores survive the disk pause
(DUR-8). --control omits the pause.
"""

import contextlib
import os
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, get_time, read_file, write_file
from shared_mapping import map_file, unmap_file

FILE_COUNT, MAX_THREAD_COUNT, PAUSE_DURATION_S, DATA = 300, 20, 8, b"stored"


def count_scanning_threads(process_id: int) -> int:
    """Each worker has its own descriptor table, in which a scan keeps opening files of /proc."""
    thread_count = 0
    for task in os.scandir(f"/proc/{process_id}/task"):
        with contextlib.suppress(OSError):
            links = [os.readlink(entry.path) for entry in os.scandir(f"{task.path}/fd")]
            if "anon_inode:[eventpoll]" not in links:
                thread_count += any(link.startswith("/proc") for link in links)
    return thread_count


def main() -> int:
    with ControlledCluster(1) as cluster:
        daemon_id = cluster.wait_until_healthy()[0]["pid"]
        paths = [cluster.get_path(0, f"frame-{index}") for index in range(FILE_COUNT)]
        mappings = []
        for path in paths:
            write_file(path, bytes(len(DATA)))
            with open(path, "r+b") as file:
                mappings.append(map_file(file.fileno(), len(DATA)))
        for mapping in mappings:
            mapping.raw = DATA
        if "--control" not in sys.argv:
            cluster.inject_fault("pause-disk", "--duration", f"{PAUSE_DURATION_S}s")
        deadline, peak_count = get_time() + PAUSE_DURATION_S, 0
        while get_time() < deadline:
            peak_count = max(peak_count, count_scanning_threads(daemon_id))
            time.sleep(0.01)
        cluster.inject_fault("heal")
        for mapping in mappings:
            unmap_file(mapping)
        lost_count = sum(read_file(path) != DATA for path in paths)
    print(f"scanning threads: expected at most {MAX_THREAD_COUNT}, actual {peak_count}")
    print(f"files with lost stores: expected 0, actual {lost_count}")
    return int(peak_count > MAX_THREAD_COUNT or lost_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
