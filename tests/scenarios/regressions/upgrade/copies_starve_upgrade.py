"""`upgrade node` succeeds on a node whose jobs keep copying large files.
--control copies 1 MiB per call instead of the 64 MiB that cp(1) gets.
"""

import os
import sys
import threading
import time

from fault_cluster import BINARY, MIB, ControlledCluster, exit_with_verdict, run_rollfs, write_file

IS_CONTROL = "--control" in sys.argv
FILE_SIZE = 64 * MIB
CALL_SIZE = MIB if IS_CONTROL else FILE_SIZE


def copy_repeatedly(root: str, index: int, stop: threading.Event, durations: list[float]) -> None:
    with open(f"{root}/source", "rb") as source, open(f"{root}/copy-{index}", "wb") as target:
        while not stop.is_set():
            start_time = time.monotonic()
            os.copy_file_range(source.fileno(), target.fileno(), CALL_SIZE, 0, 0)
            durations.append(time.monotonic() - start_time)


def run_scenario() -> int:
    with ControlledCluster(1, "512M", ["--disk-latency", "40ms"]) as cluster:
        root = cluster.get_path(0)
        write_file(f"{root}/source", b"s" * FILE_SIZE)
        stop = threading.Event()
        durations: list[float] = []
        jobs = [
            threading.Thread(target=copy_repeatedly, args=(root, index, stop, durations))
            for index in range(4)
        ]
        for job in jobs:
            job.start()
            time.sleep(0.5)
        try:
            result = cluster.controller.apply(
                run_rollfs, ("upgrade", "node", root, "--binary", BINARY), {"check": False}
            )
        finally:
            stop.set()
            for job in jobs:
                job.join()
    print(f"{len(durations)} copies of at most {max(durations):.1f} s")
    print(f"expected status 0, actual {result.returncode}: {result.stdout}{result.stderr}", end="")
    return 1 if result.returncode else 0


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
