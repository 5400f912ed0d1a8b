"""After a crash of the daemon, a call on an unrelated file of a `hard` mount waits and succeeds.

Node 1 has a fixed `listen` port, and appends to and loads from files that node 0 truncates.
--control omits the mappings.
"""

import mmap
import multiprocessing
import os
import signal
import socket
import sys
import time
from multiprocessing.synchronize import Event

from fault_cluster import Cluster, exit_with_verdict, get_time, read_file, write_file

FIXED_SIZE = 5000


def change_file(path: str, is_truncating: bool, stop_event: Event) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    while not stop_event.is_set():
        try:
            if is_truncating:
                os.ftruncate(descriptor, FIXED_SIZE)
                time.sleep(0.005)
            else:
                os.write(descriptor, bytes(100))
        except OSError:
            time.sleep(0.05)


def load_from_mapping(path: str) -> None:
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), FIXED_SIZE, prot=mmap.PROT_READ)
    deadline = get_time() + 8
    while get_time() < deadline:
        assert mapping[FIXED_SIZE - 1] == 0, "the mapping has wrong data"
        time.sleep(0.001)


def start_load(cluster: Cluster, stop_event: Event) -> list[multiprocessing.Process]:
    processes = [
        multiprocessing.Process(
            target=change_file,
            args=(cluster.get_path(node, f"log-{index % 3}"), node == 0, stop_event),
            daemon=True,
        )
        for node, process_count in enumerate((3, 6))
        for index in range(process_count)
    ]
    for index in range(3):
        write_file(path := cluster.get_path(1, f"log-{index}"), bytes(FIXED_SIZE))
        if "--control" not in sys.argv:
            processes.append(multiprocessing.Process(target=load_from_mapping, args=(path,)))
    for process in processes:
        process.start()
    return processes


def main() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
    with Cluster(2, arguments=["--network-rtt", "1ms"]) as cluster:
        cluster.control_node(1, "stop")
        cluster.control_node(1, "start", "-o", f"hard,listen=127.0.0.1:{port}")
        write_file(cluster.get_path(1, "frame"), b"pixels")
        daemon_pid = cluster.wait_until_healthy()[1]["pid"]
        stop_event = multiprocessing.Event()
        processes = start_load(cluster, stop_event)
        time.sleep(2)
        os.kill(daemon_pid, signal.SIGKILL)
        start_time = get_time()
        time.sleep(1)
        try:
            actual = read_file(cluster.get_path(1, "frame")).decode()
        except OSError as error:
            actual = error.strerror
        print(f"expected 'pixels', actual {actual!r} after {get_time() - start_time:.1f} s")
        stop_event.set()
        for process in processes:
            process.join(30)
    return int(actual != "pixels")


if __name__ == "__main__":
    exit_with_verdict(main)
