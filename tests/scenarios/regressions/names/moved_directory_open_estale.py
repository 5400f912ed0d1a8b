"""A directory that this node has made can be used after another node's rename has returned.

Node 0 makes directories in incoming/. Node 1 writes a frame in each and moves it to done/. Node 0
then reads the frame, while four of its processes publish unrelated files by rename. --control
omits those processes.
"""

import errno
import multiprocessing
import os
import sys
from multiprocessing.synchronize import Event

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file

SHOT_COUNT = 40


def publish_files(root: str, index: int, stop: Event) -> None:
    while not stop.is_set():
        write_file(f"{root}/temporary/{index}", b"data")
        os.rename(f"{root}/temporary/{index}", f"{root}/published/{index}")


def main() -> int:
    with Cluster(2) as cluster:
        local, remote = cluster.get_path(0), cluster.get_path(1)
        for name in ("incoming", "done", "temporary", "published"):
            os.mkdir(f"{local}/{name}")
        for shot in range(SHOT_COUNT):
            os.mkdir(f"{local}/incoming/{shot}")
            write_file(f"{remote}/incoming/{shot}/frame", b"frame")
        stop, failure_count = multiprocessing.Event(), 0
        workers = [
            multiprocessing.Process(target=publish_files, args=(local, index, stop), daemon=True)
            for index in range(0 if "--control" in sys.argv else 4)
        ]
        for worker in workers:
            worker.start()
        for shot in range(SHOT_COUNT):
            os.rename(f"{remote}/incoming/{shot}", f"{remote}/done/{shot}")
            try:
                read_file(f"{local}/done/{shot}/frame")
            except OSError as error:
                if error.errno != errno.ESTALE:
                    raise
                failure_count += 1
        stop.set()
        for worker in workers:
            worker.join()
    print(f"opens of {SHOT_COUNT} that failed with ESTALE: expected=0 actual={failure_count}")
    return int(failure_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
