"""A file that a healthy node has rewritten can be renamed there after a paused node has rejoined.

Node 1 is paused with a dirty mapping and is evicted. The job is repeated on node 0, which truncates
and rewrites the file. --control disconnects the disk of node 1 instead of pausing it.
"""

import mmap
import multiprocessing
import os
import sys
import time
from multiprocessing.synchronize import Event

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file
from node_log import wait_for_log_line

ACTIONS = ("disconnect-disk", "reconnect-disk") if "--control" in sys.argv else ("pause", "resume")


def store_byte(path: str, has_stored: Event) -> None:
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    mapping[0] = 1
    has_stored.set()
    time.sleep(300)


def main() -> int:
    with ControlledCluster(3) as cluster:
        path = cluster.get_path(0, "frame.tmp")
        write_file(path, bytes(mmap.PAGESIZE))
        has_stored = multiprocessing.Event()
        arguments = (cluster.get_path(1, "frame.tmp"), has_stored)
        job = multiprocessing.Process(target=store_byte, args=arguments, daemon=True)
        job.start()
        assert has_stored.wait(60), "the job failed before its store"
        cluster.control_node(1, ACTIONS[0])
        write_file(path, b"complete")  # Waits for the eviction.
        cluster.control_node(1, ACTIONS[1])
        wait_for_log_line(cluster, 1, b"has rejoined")
        job.kill()
        job.join()
        assert read_file(path) == b"complete", f"{path} is not intact"
        try:
            os.rename(path, cluster.get_path(0, "frame"))
        except OSError as error:
            print(f"rename of the intact file on node 0: expected success, actual {error}")
            return 1
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
