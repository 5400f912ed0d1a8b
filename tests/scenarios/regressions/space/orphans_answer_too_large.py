"""`rollfs orphans` lists the holders of a node on which a job has forked many workers.

A job on node 0 opens 500 scratch files, unlinks them and forks 64 workers, so a complete answer
exceeds the 1 MiB of a call. --control forks no worker.
"""

import json
import multiprocessing
import os
import signal
import sys
import time
from multiprocessing.synchronize import Event

from fault_cluster import Cluster, exit_with_verdict, run_rollfs

FILE_COUNT, WORKER_COUNT = 500, 0 if "--control" in sys.argv else 64


def run_job(directory: str, is_ready: Event) -> None:
    os.setsid()
    with open("/proc/self/comm", "w") as command:
        command.write("render-worker")
    for index in range(FILE_COUNT):
        os.open(f"{directory}/{index}", os.O_CREAT | os.O_RDWR)
        os.unlink(f"{directory}/{index}")
    for _ in range(WORKER_COUNT):
        if os.fork() == 0:
            time.sleep(120)
            os._exit(0)
    is_ready.set()
    time.sleep(120)


def run_test() -> int:
    with Cluster(2) as cluster:
        is_ready = multiprocessing.Event()
        job = multiprocessing.Process(target=run_job, args=(cluster.get_path(0), is_ready))
        job.start()
        try:
            if not is_ready.wait(60):
                raise RuntimeError("the job did not start within timeout=60 s")
            listing = json.loads(run_rollfs("orphans", cluster.get_path(1), "--json").stdout)
        finally:
            os.killpg(job.pid, signal.SIGKILL)
    for node in listing["unanswered_nodes"]:
        print(node["error"])
    count = sum(bool(orphan["holders"]) for orphan in listing["orphans"])
    print(f"orphans with a listed holder: expected {FILE_COUNT}, actual {count}")
    return int(count != FILE_COUNT and not (count > 0 and listing["is_truncated"]))


if __name__ == "__main__":
    exit_with_verdict(run_test)
