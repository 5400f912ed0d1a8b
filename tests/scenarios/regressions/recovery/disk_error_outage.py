"""An outage of the whole disk that fails commands with EIO for 1.5 s evicts no node.

Each node appends to its own file and holds an unlinked scratch file open. The calls must wait for
the disk. The control pauses the disk for the same time.
"""

import errno
import multiprocessing
import os
import sys
import time
from collections import Counter
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Event, Semaphore

from fault_cluster import KIB, Cluster, exit_with_verdict

NODE_COUNT, OUTAGE_MILLISECONDS = 3, 1500
context = multiprocessing.get_context("fork")


def run_job(
    cluster: Cluster, node: int, started: Semaphore, is_stopping: Event, results: Queue
) -> None:
    errors = Counter()
    log = os.open(cluster.get_path(node, f"log-{node}"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    scratch = os.open(cluster.get_path(node, f"scratch-{node}"), os.O_RDWR | os.O_CREAT)
    os.unlink(cluster.get_path(node, f"scratch-{node}"))
    calls = {
        "append": lambda: os.write(log, b"line\n"),
        "scratch write": lambda: os.pwrite(scratch, os.urandom(8 * KIB), 0),
        "scratch read": lambda: os.pread(scratch, 8 * KIB, 0),
    }
    started.release()
    while not is_stopping.is_set():
        for name, call in calls.items():
            try:
                call()
            except OSError as error:
                errors[f"{name} {errno.errorcode[error.errno]}"] += 1
        time.sleep(0.1)
    results.put(errors)


def run_scenario(cluster: Cluster) -> int:
    cluster.wait_until_healthy()
    started, is_stopping, results = context.Semaphore(0), context.Event(), context.Queue()
    for node in range(NODE_COUNT):
        context.Process(
            target=run_job, args=(cluster, node, started, is_stopping, results), daemon=True
        ).start()
        if not started.acquire(timeout=60):
            raise RuntimeError(f"the job of node={node} did not start")
    time.sleep(2)
    if "--control" in sys.argv:
        cluster.inject_fault("pause-disk", "--duration", f"{OUTAGE_MILLISECONDS}ms")
    else:
        cluster.inject_fault("disk-errors", "--rate", 1)
    time.sleep(OUTAGE_MILLISECONDS / 1000)
    cluster.inject_fault("heal")
    time.sleep(2)
    rejoin_count = sum(status["rejoin_count"] for status in cluster.wait_until_healthy())
    time.sleep(2)
    is_stopping.set()
    return rejoin_count, sum((results.get(timeout=60) for _ in range(NODE_COUNT)), Counter())


def main() -> int:
    try:
        with Cluster(NODE_COUNT) as cluster:
            rejoin_count, errors = run_scenario(cluster)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    print(
        f"expected 0 rejoins and no failed call, actual {rejoin_count} rejoins and {dict(errors)}"
    )
    return int(bool(rejoin_count or errors))


if __name__ == "__main__":
    exit_with_verdict(main)
