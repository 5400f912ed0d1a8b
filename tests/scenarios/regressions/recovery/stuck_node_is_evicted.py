"""A node whose worker hangs is evicted, so that the truncation of a file that it has open returns.

It then serves neither the old size nor the old pages, and the node that waited stays a member.
"""

import mmap
import os
import signal
import subprocess
import threading
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict, write_file

STUCK_NODE = 2
TIMEOUT = 90


def find_worker(daemon_id: int) -> int:
    paths = Path(f"/proc/{daemon_id}/task").glob("*/children")
    children = [child for path in paths for child in path.read_text().split()]
    return next(
        int(child)
        for child in children
        if Path(f"/proc/{child}/comm").read_text() == "rollfs-worker\n"
    )


def run_scenario() -> int:
    with Cluster(3) as cluster:
        write_file(cluster.get_path(0, "file"), b"o" * 3 * mmap.PAGESIZE)
        descriptor = os.open(cluster.get_path(STUCK_NODE, "file"), os.O_RDONLY)
        os.truncate(cluster.get_path(0, "file"), 2 * mmap.PAGESIZE)  # The worker has started.
        mapping = mmap.mmap(descriptor, mmap.PAGESIZE, mmap.MAP_PRIVATE, mmap.PROT_READ)
        if mapping[:1] != b"o":
            raise RuntimeError("the mapping lacks the initial data")
        worker_id = find_worker(cluster.wait_until_healthy()[STUCK_NODE]["pid"])
        # Another process, since a page fault holds the interpreter's lock.
        reader, trigger = os.pipe()
        resumer = subprocess.Popen(
            ["sh", "-c", f"cat; sleep 1; kill -CONT {worker_id}"], stdin=reader
        )
        os.kill(worker_id, signal.SIGSTOP)
        writer = threading.Thread(target=write_file, args=(cluster.get_path(1, "file"), b"new"))
        writer.start()
        writer.join(TIMEOUT)
        has_returned = not writer.is_alive()
        # The next calls either use what the kernel has cached, or wait for the worker.
        os.close(trigger)
        data, size = mapping[:3], os.lseek(descriptor, 0, os.SEEK_END)
        resumer.wait()
        writer.join()
        status = cluster.wait_until_healthy()[0]
        evictions = [(record["name"], record["cause"]) for record in status["evictions"]]
        mapping.close()
        os.close(descriptor)
    actual = (has_returned, size, data, evictions)
    expected = (True, 3, b"new", [(f"node-{STUCK_NODE}", "stuck")])
    print(f"return, size, data and evictions: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
