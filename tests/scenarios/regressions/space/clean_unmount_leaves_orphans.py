"""The clean, overlapping unmounts of all nodes leave no orphan.

Node 1 unlinks a file that node 0 has open, and is stopped; its disk path pauses for 2 s meanwhile.
Node 0 is stopped 1.7 s after node 1. --control closes the file before the stops.
"""

import json
import multiprocessing
import os
import sys
import threading
import time
from multiprocessing.synchronize import Event

from fault_cluster import MIB, Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv


def hold_file(path: str, event: Event) -> None:
    with open(path, "rb"):
        event.set()
        time.sleep(60)


def run_test() -> int:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(1, "file"), bytes(MIB))
        event = multiprocessing.Event()
        holder = multiprocessing.Process(
            target=hold_file, args=(cluster.get_path(0, "file"), event), daemon=True
        )
        holder.start()
        assert event.wait(30), "the holder did not open the file"
        os.unlink(cluster.get_path(1, "file"))
        if IS_CONTROL:
            holder.kill()
        time.sleep(2)
        timers = [
            threading.Timer(
                0.6, cluster.inject_fault, ("pause-disk", "--duration", "2s", "--node", 1)
            ),
            threading.Timer(1.7, cluster.control_node, (0, "stop")),
        ]
        for timer in timers:
            timer.start()
        cluster.control_node(1, "stop")
        for timer in timers:
            timer.join()
        holder.kill()
    report = json.loads(cluster.fsck_result.stdout)
    print(
        f"fsck with was_shut_down_cleanly={report['was_shut_down_cleanly']}: expected no problem, "
        f"actual {report['problems']}"
    )
    return int(bool(report["problems"]))


if __name__ == "__main__":
    exit_with_verdict(run_test)
