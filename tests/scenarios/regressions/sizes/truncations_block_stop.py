"""A node leaves cleanly on SIGTERM while another node truncates the files that it appends to.

--control ends that load before the signal.
"""

import multiprocessing
import os
import select
import signal
import sys
import time
from multiprocessing.synchronize import Event

from fault_cluster import Cluster, exit_with_verdict, get_time

MAX_STOP_DURATION = 29


def change_file(path: str, is_truncating: bool, stop_event: Event) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    while not stop_event.is_set():
        try:
            if is_truncating:
                os.ftruncate(descriptor, 0)
                time.sleep(0.002)
            else:
                os.write(descriptor, bytes(100))
        except OSError:
            time.sleep(0.05)


def start_load(cluster: Cluster, stop_event: Event) -> list[multiprocessing.Process]:
    processes = [
        multiprocessing.Process(
            target=change_file,
            args=(cluster.get_path(node, f"log-{index % 3}"), node == 0, stop_event),
            daemon=True,
        )
        for node, process_count in enumerate((3, 12))
        for index in range(process_count)
    ]
    for process in processes:
        process.start()
    return processes


def main() -> int:
    with Cluster(2, arguments=["--network-rtt", "1ms"]) as cluster:
        descriptor = os.pidfd_open(cluster.wait_until_healthy()[1]["pid"])
        stop_event = multiprocessing.Event()
        processes = start_load(cluster, stop_event)
        if "--control" in sys.argv:
            stop_event.set()
        time.sleep(2)
        start_time = get_time()
        signal.pidfd_send_signal(descriptor, signal.SIGTERM)
        select.select([descriptor], [], [], 2 * MAX_STOP_DURATION)
        duration = get_time() - start_time
        stop_event.set()
        for process in processes:
            process.join(30)
    print(f"expected an exit within {MAX_STOP_DURATION} s of SIGTERM, actual {duration:.1f} s")
    return int(duration > MAX_STOP_DURATION)


if __name__ == "__main__":
    exit_with_verdict(main)
