"""On an evicted node, no job without a descriptor exits with status 0 before its loss is recorded.

Each job stores to a hole in a file of its own. --control runs 100 jobs instead of 300.
"""

import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict
from regressions.mapping.exit_hides_lost_stores import classify_result, create_output, start_process
from regressions.mapping.lost_stores_readable_before_rejoin import run_job
from uncommitted_changes import evict_node

JOB_COUNT = 100 if "--control" in sys.argv else 300


def main() -> int:
    names = [f"frame{index}" for index in range(JOB_COUNT)]
    with ControlledCluster(3) as cluster:
        for name in names:
            create_output(cluster.get_path(1, name))
        jobs = {name: start_process(run_job, cluster.get_path(1, name)) for name in names}
        cluster.control_node(1, "disconnect-disk")
        for _, connection in jobs.values():
            connection.send("store")
        evict_node(cluster, 1)
        time.sleep(2)
        results = [
            classify_result(job, cluster.get_path(0, name))
            for name, (job, _) in jobs.items()
            if not job.is_alive()
        ]
        cluster.control_node(1, "reconnect-disk")
        for job, _ in jobs.values():
            job.join()
    print(f"lost files of {JOB_COUNT}: expected=0 actual={results.count('lost')}")
    return int("lost" in results)


if __name__ == "__main__":
    exit_with_verdict(main)
