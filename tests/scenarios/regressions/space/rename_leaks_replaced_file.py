"""A file that is replaced during another node's rename of its name is freed within 60 s.

Node 0 publishes 200 files of 1 MiB by renaming each to out/latest, while node 1 renames out/latest
to archive/N. Node 0 then deletes all remaining files. --control serializes the renames of the two
nodes with a mutex.
"""

import contextlib
import multiprocessing
import os
import random
import sys
import time
from multiprocessing.synchronize import Event

from fault_cluster import (
    MIB,
    Cluster,
    exit_with_verdict,
    get_time,
    run_rollfs,
    write_file,
)

FILE_COUNT = 200


def archive_files(root: str, mutex: contextlib.AbstractContextManager, is_finished: Event) -> None:
    index = 0
    while not is_finished.is_set():
        time.sleep(random.uniform(0, 0.004))
        with mutex, contextlib.suppress(FileNotFoundError):
            os.rename(f"{root}/out/latest", f"{root}/archive/{index}")
            index += 1


def get_free_size(path: str) -> int:
    status = os.statvfs(path)
    return status.f_bfree * status.f_frsize


def main() -> int:
    with Cluster(2) as cluster:
        root, is_finished = cluster.get_path(0), multiprocessing.Event()
        mutex = multiprocessing.Lock() if "--control" in sys.argv else contextlib.nullcontext()
        for name in ("new", "out", "archive"):
            os.mkdir(f"{root}/{name}")
        initial_free_size = get_free_size(root)
        for index in range(FILE_COUNT):
            write_file(f"{root}/new/{index}", b"x" * MIB)
        archiver = multiprocessing.Process(
            target=archive_files, args=(cluster.get_path(1), mutex, is_finished), daemon=True
        )
        archiver.start()
        for index in range(FILE_COUNT):
            time.sleep(random.uniform(0, 0.002))
            with mutex:
                os.rename(f"{root}/new/{index}", f"{root}/out/latest")
        is_finished.set()
        archiver.join(60)
        if archiver.exitcode != 0:
            raise RuntimeError(f"archiver ended with exitcode={archiver.exitcode}")
        for directory in ("out", "archive"):
            for name in os.listdir(f"{root}/{directory}"):
                os.unlink(f"{root}/{directory}/{name}")
        deadline = get_time() + 70
        while (
            leaked_size := (initial_free_size - get_free_size(root)) // MIB
        ) > 0 and get_time() < deadline:
            time.sleep(1)
        print(*run_rollfs("orphans", root).stdout.splitlines()[:4], sep="\n")
    print(
        "MiB allocated up to 70 s after the deletion of all files: expected=0 "
        f"actual={max(0, leaked_size)}"
    )
    return int(leaked_size > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
