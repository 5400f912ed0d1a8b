"""link() succeeds while other calls remove other links of its source, and stat it.

Jobs on two nodes each add a private hard link to one cached file and remove it again. One process
of each node calls stat on the file, and a third node refreshes its modification time, as the
cleaner of an LRU cache needs. The control omits the stat calls.
"""

import multiprocessing
import os
import sys
import time
from collections.abc import Callable
from multiprocessing.sharedctypes import Synchronized
from multiprocessing.synchronize import Event

from fault_cluster import Cluster, exit_with_verdict, write_file

DURATION = 60


def link_and_unlink(path: str) -> None:
    os.link(path, f"{path}.{os.getpid()}")
    os.unlink(f"{path}.{os.getpid()}")


def repeat_call(
    function: Callable[..., object],
    path: str,
    stop_event: Event,
    link_count: Synchronized,
    failure_count: Synchronized,
) -> None:
    while not stop_event.is_set():
        try:
            function(path)
        except FileNotFoundError as error:
            print(error, flush=True)
            with failure_count.get_lock():
                failure_count.value += 1
        if function is link_and_unlink:
            with link_count.get_lock():
                link_count.value += 1


def run_test(is_control: bool) -> tuple[int, int]:
    with Cluster(3) as cluster:
        write_file(cluster.get_path(0, "asset"), b"data")
        jobs = [(link_and_unlink, 0), (link_and_unlink, 1), (os.utime, 2)]
        jobs += [] if is_control else [(os.stat, 0), (os.stat, 1)]
        stop_event = multiprocessing.Event()
        link_count, failure_count = multiprocessing.Value("i"), multiprocessing.Value("i")
        processes = [
            multiprocessing.Process(
                target=repeat_call,
                daemon=True,
                args=(
                    function,
                    cluster.get_path(node, "asset"),
                    stop_event,
                    link_count,
                    failure_count,
                ),
            )
            for function, node in jobs
        ]
        for process in processes:
            process.start()
        deadline = time.monotonic() + DURATION
        while time.monotonic() < deadline and failure_count.value < 3:
            time.sleep(0.1)
        stop_event.set()
        for process in processes:
            process.join(30)
        return failure_count.value, link_count.value


def main() -> int:
    failure_count, link_count = run_test("--control" in sys.argv)
    print(
        f"ENOENT for an existing file: expected=0 actual={failure_count} of {link_count} link calls"
    )
    return int(failure_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
