"""A fencing during a large O_APPEND write duplicates no data without an error.

One process appends buffers of 8 MiB with the usual loop, which continues after a short count. Its
node is paused until it is evicted, and then rejoins. Either a call must fail, or the file must have
exactly the bytes that write() has acknowledged (ATOM-2, FEN-3). The control omits the pause.
"""

import multiprocessing
import os
import random
import sys
import time
from multiprocessing.connection import Connection
from multiprocessing.synchronize import Event

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time

IS_CONTROL = "--control" in sys.argv
BUFFER = random.Random(1).randbytes(8 * MIB)
MAX_BUFFER_COUNT = 100
ROUND_COUNT = 9
TIMEOUT = 60


def append_buffers(path: str, started: Event, stop: Event, connection: Connection) -> None:
    acknowledged_size = 0
    try:
        descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
        while not stop.is_set() and acknowledged_size < MAX_BUFFER_COUNT * len(BUFFER):
            remaining = memoryview(BUFFER)
            while remaining:
                remaining = remaining[os.write(descriptor, remaining) :]
            acknowledged_size += len(BUFFER)
            started.set()
        os.fsync(descriptor)
        os.close(descriptor)
        connection.send(acknowledged_size)
    except OSError:
        connection.send(None)


def pause_until_evicted(cluster: Cluster, node: int) -> None:
    cluster.control_node(node, "pause")
    deadline = get_time() + TIMEOUT
    observer = (node + 1) % cluster.node_count
    while (
        not (status := cluster.get_status(observer)) or len(status["members"]) == cluster.node_count
    ):
        if get_time() > deadline:
            raise RuntimeError(f"node={node} is still a member after TIMEOUT={TIMEOUT} s")
        time.sleep(0.2)


def run_test() -> int:
    with Cluster(3, "2G", ["--disk-latency", "20ms"]) as cluster:
        for round_index in range(ROUND_COUNT):
            node = round_index % cluster.node_count
            started, stop = multiprocessing.Event(), multiprocessing.Event()
            connection, writer_connection = multiprocessing.Pipe()
            multiprocessing.Process(
                target=append_buffers,
                daemon=True,
                args=(cluster.get_path(node, "output"), started, stop, writer_connection),
            ).start()
            if not started.wait(TIMEOUT):
                raise RuntimeError(f"no append within TIMEOUT={TIMEOUT} s")
            time.sleep(random.uniform(0, 0.1))
            if not IS_CONTROL:
                pause_until_evicted(cluster, node)
            stop.set()
            cluster.control_node(node, "resume", check=False)
            if not connection.poll(TIMEOUT):
                raise RuntimeError(f"the writer did not finish within TIMEOUT={TIMEOUT} s")
            acknowledged_size = connection.recv()
            cluster.wait_until_healthy()
            path = cluster.get_path((node + 1) % cluster.node_count, "output")
            file_size = os.stat(path).st_size
            if acknowledged_size not in (None, file_size):
                print(
                    f"round {round_index}: every write, fsync and close succeeded: expected "
                    f"{acknowledged_size} bytes, "
                    f"actual {file_size} ({file_size - acknowledged_size:+})"
                )
                return 1
            os.unlink(path)
    print(f"expected 0 wrong sizes in {ROUND_COUNT} rounds, actual 0")
    return 0


if __name__ == "__main__":
    exit_with_verdict(run_test)
