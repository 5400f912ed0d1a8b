"""On a volume without a free inode, unlink succeeds however many unlinked files are open.

--control leaves inodes free.
"""

import errno
import multiprocessing
import os
import signal
import sys
import time
from multiprocessing.synchronize import Barrier

from fault_cluster import Cluster, exit_with_verdict, get_time

IS_CONTROL = "--control" in sys.argv
HOLDER_COUNT, FILES_PER_HOLDER, WORKER_COUNT = 39, 1000, 8


def create_files(directory: str) -> bool:
    """Returns False if the volume has no further inode."""
    try:
        os.mkdir(directory)
        for index in range(FILES_PER_HOLDER):
            os.mknod(f"{directory}/{index}")
    except OSError as error:
        assert error.errno == errno.ENOSPC, error
        return False
    return True


def hold_files(directory: str, barrier: Barrier) -> None:
    for index in range(FILES_PER_HOLDER):
        os.open(f"{directory}/{index}", os.O_RDONLY)
    barrier.wait(120)
    time.sleep(240)


def unlink_file(path: str) -> str | None:
    start_time = get_time()
    try:
        os.unlink(path)
    except OSError as error:
        return f"{errno.errorcode[error.errno]} after {get_time() - start_time:.0f} s"
    return None


def run_test() -> int:
    with (
        Cluster(2, "768M", ["--disk-latency", "0us", "--network-rtt", "0us"]) as cluster,
        multiprocessing.Pool(WORKER_COUNT, signal.signal, (signal.SIGTERM, signal.SIG_DFL)) as pool,
    ):
        directories = [cluster.get_path(0, str(index)) for index in range(HOLDER_COUNT)]
        assert all(pool.map(create_files, directories, 1)), "the volume has too few inodes"
        assert IS_CONTROL or not all(
            create_files(cluster.get_path(0, f"filler{index}")) for index in range(50)
        )
        barrier = multiprocessing.Barrier(HOLDER_COUNT + 1)
        holders = [
            multiprocessing.Process(
                target=hold_files, args=(cluster.get_path(1, str(index)), barrier), daemon=True
            )
            for index in range(HOLDER_COUNT)
        ]
        for holder in holders:
            holder.start()
        barrier.wait(120)
        paths, unlink_count = (
            [
                f"{directory}/{index}"
                for index in range(FILES_PER_HOLDER)
                for directory in directories
            ],
            0,
        )
        for failure in pool.imap_unordered(unlink_file, paths):
            if failure:
                break
            unlink_count += 1
        for holder in holders:
            holder.kill()
    print(f"expected {len(paths)} unlinks, actual {unlink_count} and {failure or 'no error'}")
    return int(bool(failure))


if __name__ == "__main__":
    exit_with_verdict(run_test)
