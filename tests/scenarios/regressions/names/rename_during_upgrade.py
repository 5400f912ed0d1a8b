"""A working directory follows a rename that overlaps a live upgrade of its node.

Local renames between two other directories keep delaying the move of its dentry.
"""

import multiprocessing
import os
import random
import subprocess
import threading
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, get_time, run_rollfs

ROUND_COUNT, DIRECTORY_COUNT, MOVE_TIMEOUT_S = 6, 100, 10


def repeat_renames(root: str) -> None:
    while True:
        os.rename(f"{root}/left/file", f"{root}/right/file")
        os.rename(f"{root}/right/file", f"{root}/left/file")
        time.sleep(random.uniform(0, 0.004))


def main() -> int:
    with Cluster(2) as cluster:
        local, remote = cluster.get_path(0), cluster.get_path(1)
        for name in ("left", "right", "0", "1", *(f"0/{i}" for i in range(DIRECTORY_COUNT))):
            os.mkdir(f"{remote}/{name}")
        os.mknod(f"{local}/left/file")
        jobs = [
            subprocess.Popen(["sleep", "600"], cwd=f"{local}/0/{index}")
            for index in range(DIRECTORY_COUNT)
        ]

        def count_old_paths(parent: int) -> int:
            return sum(
                os.readlink(f"/proc/{job.pid}/cwd") != f"{local}/{parent}/{index}"
                for index, job in enumerate(jobs)
            )

        old_count = 0
        try:
            for round_index in range(ROUND_COUNT):
                source, target = round_index % 2, 1 - round_index % 2
                renamer = multiprocessing.Process(target=repeat_renames, args=(local,), daemon=True)
                if os.path.exists(f"{local}/right/file"):
                    os.rename(f"{local}/right/file", f"{local}/left/file")
                renamer.start()
                upgrade = threading.Thread(
                    target=run_rollfs, args=("upgrade", "node", local, "--binary", BINARY)
                )
                upgrade.start()
                for index in range(DIRECTORY_COUNT):
                    os.rename(f"{remote}/{source}/{index}", f"{remote}/{target}/{index}")
                    time.sleep(0.005)
                upgrade.join()
                renamer.kill()
                renamer.join()
                deadline = get_time() + MOVE_TIMEOUT_S
                while count_old_paths(target) > 0 and get_time() < deadline:
                    time.sleep(0.1)
                old_count += count_old_paths(target)
        finally:
            for job in jobs:
                job.kill()
                job.wait()
    print(f"working directories with an old path: expected=0 actual={old_count}")
    return int(old_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
