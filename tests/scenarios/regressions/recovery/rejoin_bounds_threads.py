"""The threads of a rejoining daemon and its worker do not grow with the number of open files."""

import os
import resource
import time
from pathlib import Path

from fault_cluster import Cluster, exit_with_verdict, get_time
from pid_namespace import list_descendants

FILE_COUNT, MAX_DAEMON_THREAD_COUNT, MAX_WORKER_THREAD_COUNT = 3000, 200, 400


def count_threads(process_id: int) -> int:
    return len(list(Path(f"/proc/{process_id}/task").iterdir()))


def run_test() -> int:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(2) as cluster:
        paths = [cluster.get_path(1, str(index)) for index in range(FILE_COUNT)]
        descriptors = [os.open(path, os.O_CREAT | os.O_RDWR) for path in paths]
        for descriptor in descriptors:
            os.write(descriptor, b"data")
        cluster.control_node(1, "crash")
        deadline = get_time() + 150
        while not (status := cluster.get_status(1)):
            assert get_time() < deadline, "the daemon has not restarted"
            time.sleep(0.05)
        process_ids, counts = [status["pid"], next(list_descendants(status["pid"]))], [0, 0]
        while True:
            counts = list(map(max, counts, map(count_threads, process_ids)))
            if status and status["state"] == "serving":
                break
            assert get_time() < deadline, "the daemon has not rejoined"
            time.sleep(0.05)
            status = cluster.get_status(1)
        for descriptor in descriptors:
            os.close(descriptor)
    limits = [MAX_DAEMON_THREAD_COUNT, MAX_WORKER_THREAD_COUNT]
    print(f"threads of the daemon and the worker: expected at most {limits}, actual {counts}")
    return int(counts[0] > limits[0] or counts[1] > limits[1])


if __name__ == "__main__":
    exit_with_verdict(run_test)
