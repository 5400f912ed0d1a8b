"""linkat with AT_SYMLINK_FOLLOW succeeds while another node keeps replacing its source.

The source is a regular file that is only ever replaced by rename, so it is never absent. `cp -l`
and `ln -L` pass that flag. --control omits it.
"""

import multiprocessing
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, get_time

DURATION, MAX_CALL_COUNT = 20, 2000
# Linux itself refuses a source whose link count has reached 0 since its lookup.
MAX_FAILURE_RATIO = 0.02


def replace_repeatedly(path: str) -> None:
    while True:
        os.mknod(f"{path}.tmp")
        os.rename(f"{path}.tmp", path)


def main() -> int:
    with Cluster(2) as cluster:
        os.mknod(cluster.get_path(0, "latest"))
        writer = multiprocessing.Process(
            target=replace_repeatedly, args=(cluster.get_path(1, "latest"),), daemon=True
        )
        writer.start()
        directory = os.open(cluster.get_path(0), os.O_DIRECTORY)
        call_count, failure_count, deadline = 0, 0, get_time() + DURATION
        while call_count < MAX_CALL_COUNT and get_time() < deadline:
            call_count += 1
            try:
                os.link(
                    "latest",
                    f"link{call_count}",
                    src_dir_fd=directory,
                    dst_dir_fd=directory,
                    follow_symlinks="--control" not in sys.argv,
                )
            except FileNotFoundError:
                failure_count += 1
        os.close(directory)
        assert writer.is_alive(), f"the writer ended with exitcode={writer.exitcode}"
        writer.kill()
        writer.join()
    limit = int(MAX_FAILURE_RATIO * call_count)
    print(f"ENOENT in {call_count} link calls: expected at most {limit}, actual {failure_count}")
    return int(failure_count > limit)


if __name__ == "__main__":
    exit_with_verdict(main)
