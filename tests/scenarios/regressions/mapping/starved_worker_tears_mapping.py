"""The death of a node tears no small mapped file while its worker process gets no CPU.

The jobs are those of crash_tears_large_mapping on files of 2 MiB, with a lock and with msync.
SIGSTOP stands for the starvation. The write-backs then wait for 1 s; later ones are not watched.
"""

import importlib
import multiprocessing
import os
import signal
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, read_file
from regressions.recovery.stuck_node_is_evicted import find_worker

# Whether the jobs call msync, and the seconds from the stop to the kill.
ROUNDS = ((False, 0.7), (False, 0.7), (True, 2.5), (True, 2.5))


def count_torn_files(uses_msync: bool, stop_duration: float) -> int:
    scenario = importlib.import_module("regressions.mapping.crash_tears_large_mapping")
    scenario.USES_MSYNC = uses_msync
    names = [f"state{index}" for index in range(scenario.JOB_COUNT)]
    with Cluster(2, arguments=["--disk-latency", "5ms"]) as cluster:
        daemon_id = cluster.wait_until_healthy()[1]["pid"]
        barrier, committed = multiprocessing.Barrier(len(names)), multiprocessing.Event()
        jobs = [
            multiprocessing.Process(
                target=scenario.store_pages,
                args=(cluster.get_path(1, name), 0, barrier, committed),
                daemon=True,
            )
            for name in names
        ]
        for job in jobs:
            job.start()
        assert committed.wait(120), "no job has committed generation=2"
        os.kill(find_worker(daemon_id), signal.SIGSTOP)  # It ends with its daemon.
        time.sleep(stop_duration)
        cluster.control_node(1, "kill")
        for job in jobs:
            job.kill()
        return sum(not scenario.is_prefix(read_file(cluster.get_path(0, name))) for name in names)


def main() -> int:
    sys.argv.append("--control")  # Selects the small files.
    actual = [count_torn_files(*arguments) for arguments in ROUNDS]
    print(f"files without a prefix of the stores in each round: expected=0 {actual=}")
    return int(any(actual))


if __name__ == "__main__":
    exit_with_verdict(main)
