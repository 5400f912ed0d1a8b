"""An O_RDWR create among scratch files shows its name at once, and its time after its close."""

import multiprocessing
import os
import time

from fault_cluster import Cluster, exit_with_verdict

TRIAL_COUNT = 4


def use_scratch_files(directory: str, file_count: int) -> None:
    for index in range(file_count):
        path = f"{directory}/{os.getpid()}-{index}"
        descriptor = os.open(path, os.O_CREAT | os.O_EXCL | os.O_RDWR)
        os.unlink(path)
        os.close(descriptor)


def count_stale_results(checks_before_close: bool) -> int:
    with Cluster(2) as cluster:
        directories, stale_count = [cluster.get_path(node, "scratch") for node in range(2)], 0
        os.mkdir(directories[0])
        jobs = [
            multiprocessing.Process(target=use_scratch_files, args=(directory, 500))
            for directory in directories
        ]
        for job in jobs:
            job.start()
        for job in jobs:
            job.join(60)
        for trial in range(TRIAL_COUNT):
            use_scratch_files(directories[1], 20)
            time.sleep(2)
            old_time = os.stat(directories[0]).st_mtime_ns
            descriptor = os.open(
                f"{directories[1]}/persistent{trial}",
                os.O_CREAT | os.O_EXCL | os.O_RDWR,
            )
            if trial % 2:
                stale_count += not os.path.exists(f"{directories[0]}/persistent{trial}")
            elif checks_before_close:
                stale_count += os.stat(directories[0]).st_mtime_ns == old_time
            os.close(descriptor)
            stale_count += os.stat(directories[0]).st_mtime_ns == old_time
    return stale_count


def main() -> int:
    stale_count = count_stale_results(checks_before_close=False)
    print(f"old names or times after {TRIAL_COUNT} creates: expected 0, actual {stale_count}")
    return int(stale_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
