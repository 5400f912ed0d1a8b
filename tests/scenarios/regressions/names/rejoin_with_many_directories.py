"""A node whose kernel knows many directories rejoins in time, and within its memory limit.

Node 1 creates 64,000 directories, and its daemon is killed once. The cluster is otherwise idle.
A stat on node 1 must succeed within 30 s, the node must not be evicted a second time, and the new
daemon must stay within 1.4 times the larger of cache_size and the resident size of the old one.
With --control, the same names are empty files.
"""

import contextlib
import multiprocessing
import os
import sys
import time

from fault_cluster import (
    KIB,
    MIB,
    Cluster,
    exit_with_verdict,
    get_time,
    read_file,
)

PARENT_COUNT = 64
ENTRIES_PER_PARENT = 1000
WORKER_COUNT = 4
STALL_LIMIT = 30
REJOIN_TIMEOUT = 75


def create_entries(cluster: Cluster, worker_index: int) -> None:
    create_entry = os.mknod if "--control" in sys.argv else os.mkdir
    for parent_index in range(worker_index, PARENT_COUNT, WORKER_COUNT):
        path = cluster.get_path(1, str(parent_index))
        os.mkdir(path)
        descriptor = os.open(path, os.O_RDONLY)
        for index in range(ENTRIES_PER_PARENT):
            create_entry(str(index), dir_fd=descriptor)
        os.close(descriptor)


def read_peak_resident_size(cluster: Cluster) -> int:
    """Returns the largest VmHWM in bytes among the processes that serve the mount of node 1."""
    peak_size = 0
    for process_id in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            if os.getpgid(int(process_id)) == cluster.process_group:
                status = read_file(f"/proc/{process_id}/status")
                peak_size = max(peak_size, int(status.split(b"VmHWM:")[1].split()[0]) * KIB)
    return peak_size


def stat_until_success(path: str) -> None:
    while not os.path.exists(path):
        time.sleep(0.1)


def main() -> int:
    context = multiprocessing.get_context("fork")
    with Cluster(3, size="16G") as cluster:
        workers = [
            context.Process(target=create_entries, args=(cluster, index))
            for index in range(WORKER_COUNT)
        ]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()
        if any(worker.exitcode for worker in workers):
            raise RuntimeError("a worker process failed")
        status = cluster.wait_until_healthy()[1]
        cluster.process_group = os.getpgid(status["pid"])
        old_size = read_peak_resident_size(cluster)
        size_limit = int(1.4 * max(status["cache_size"], old_size))
        cluster.control_node(1, "crash")
        start_time = get_time()
        time.sleep(2)  # Exceeds the kernel's name and attribute timeouts of 1 s.
        reader = context.Process(target=stat_until_success, args=(cluster.get_path(1, "0/0"),))
        reader.start()
        reader.join(REJOIN_TIMEOUT)
        stall = f"{'over ' if reader.is_alive() else ''}{get_time() - start_time:.0f} s"
        is_late = get_time() - start_time > STALL_LIMIT
        new_size = read_peak_resident_size(cluster)
        eviction_count = read_file(f"{cluster.directory}/logs/node-0.log").count(b" evicts ")
        cluster.control_node(1, "kill")  # An unmount would wait for the rejoin.
        reader.kill()
        reader.join()
    print(
        f"(stall, evictions, peak MiB; {old_size // MIB} MiB before the crash): expected at most "
        f"({STALL_LIMIT} s, 1, {size_limit // MIB}), actual ({stall}, {eviction_count}, "
        f"{new_size // MIB})"
    )
    return int(is_late or eviction_count > 1 or new_size > size_limit)


if __name__ == "__main__":
    exit_with_verdict(main)
