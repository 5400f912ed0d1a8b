"""On a volume without a free inode, a scratch directory with pending names can be listed.

A job creates files with O_RDWR and has not used them yet. Other names then fill their buckets.
--control creates the files with O_WRONLY, so that no name is pending.
"""

import errno
import multiprocessing
import os
import subprocess
import sys
import time
from collections.abc import Callable
from multiprocessing.synchronize import Event

from fault_cluster import Cluster, exit_with_verdict, get_time

IS_CONTROL = "--control" in sys.argv
TIMEOUT = 70


def use_scratch_files(directory: str) -> None:
    for index in range(500):
        path = f"{directory}/{os.getpid()}-{index}"
        descriptor = os.open(path, os.O_CREAT | os.O_EXCL | os.O_RDWR)
        os.unlink(path)
        os.close(descriptor)


def hold_new_files(directory: str, event: Event) -> None:
    for index in range(4):
        os.open(
            f"{directory}/{index}{'p' * 200}",
            os.O_CREAT | os.O_EXCL | (os.O_WRONLY if IS_CONTROL else os.O_RDWR),
        )
    event.set()
    time.sleep(200)


def repeat_until_full(create_name: Callable[..., object], max_failure_count: int) -> None:
    index = failure_count = 0
    while failure_count < max_failure_count:
        try:
            create_name(index := index + 1)
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
            failure_count += 1


def run_test() -> int:
    with Cluster(2, "64M") as cluster:
        directories = [cluster.get_path(node, "scratch") for node in range(2)]
        os.mkdir(directories[0])
        os.mkdir(cluster.get_path(0, "files"))
        jobs = [
            multiprocessing.Process(target=use_scratch_files, args=(directory,))
            for directory in directories
        ]
        for job in jobs:
            job.start()
        for job in jobs:
            job.join(60)
        event = multiprocessing.Event()
        holder = multiprocessing.Process(
            target=hold_new_files, args=(directories[1], event), daemon=True
        )
        holder.start()
        assert event.wait(30), "the holder did not create its files"
        repeat_until_full(lambda index: os.mknod(cluster.get_path(0, f"files/{index}")), 3)
        repeat_until_full(
            lambda index: os.link(
                cluster.get_path(0, "files/1"), f"{directories[0]}/{index}{'l' * 100}"
            ),
            100,
        )
        start_time = get_time()
        listing = subprocess.run(
            ["timeout", "-s", "KILL", str(TIMEOUT), "ls", "-f", directories[0]], capture_output=True
        )
        duration = get_time() - start_time
        for index in range(2, 200):
            os.unlink(cluster.get_path(0, f"files/{index}"))
        holder.kill()
    print(
        "listing: expected status 0 within 30 s, "
        f"actual status {listing.returncode} after {duration:.1f} s {listing.stderr[-60:]}"
    )
    return int(listing.returncode != 0 or duration > 30)


if __name__ == "__main__":
    exit_with_verdict(run_test)
