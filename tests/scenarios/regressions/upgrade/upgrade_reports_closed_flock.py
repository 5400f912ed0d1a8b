"""During a live upgrade, a flock whose last close has returned excludes no other node.

Each of 12 processes has a lock file of its own. It takes the lock on node 0, closes the descriptor,
and then requests the lock on node 1 with LOCK_NB, which must succeed. Node 0 is upgraded live up to
100 times meanwhile.
--control omits the upgrades.
"""

import fcntl
import multiprocessing
import sys
import time
from collections.abc import Iterable
from multiprocessing.sharedctypes import Synchronized
from multiprocessing.synchronize import Event

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs


def alternate_locks(paths: Iterable[str], stop_event: Event, refusal_count: Synchronized) -> None:
    while not stop_event.is_set():
        with open(paths[1], "ab") as second:
            with open(paths[0], "ab") as first:
                fcntl.flock(first, fcntl.LOCK_EX)
            try:
                fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                with refusal_count.get_lock():
                    refusal_count.value += 1


def run_test() -> int:
    context = multiprocessing.get_context("fork")
    stop_event, refusal_count = context.Event(), context.Value("i")
    with Cluster(2) as cluster:
        workers = [
            context.Process(
                target=alternate_locks,
                daemon=True,
                args=(
                    [cluster.get_path(node, f"lock-{index}") for node in range(2)],
                    stop_event,
                    refusal_count,
                ),
            )
            for index in range(12)
        ]
        for worker in workers:
            worker.start()
        try:
            for _ in range(100):
                time.sleep(0.1)
                if refusal_count.value >= 5:
                    break
                if "--control" not in sys.argv:
                    run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
        finally:
            stop_event.set()
        for worker in workers:
            worker.join(30)
            assert worker.exitcode == 0, f"a worker has exitcode={worker.exitcode}"
    print(f"EAGAIN for a lock that nobody holds: expected 0, actual {refusal_count.value}")
    return int(refusal_count.value > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
