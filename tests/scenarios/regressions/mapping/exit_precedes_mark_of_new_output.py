"""A job's lost stores to a hole give EIO as soon as it has exited with status 0.

The jobs lose their stores in a crash of the daemon. Before each exits, a second job on that node
opens its file and calls fsync. Node 0 reads the file once, just after the exit. --control closes
the second descriptor before the exit.
"""

import os
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict
from regressions.mapping.exit_hides_lost_stores import classify_result, create_output, start_process
from regressions.mapping.foreign_fsync_hides_lost_stores import store_and_exit
from uncommitted_changes import get_error

JOB_COUNT = 20


def main() -> int:
    with ControlledCluster(2) as cluster:
        jobs = {}
        for name in map(str, range(JOB_COUNT)):
            create_output(cluster.get_path(1, name))
            jobs[name] = start_process(store_and_exit, cluster.get_path(1, name))
        cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        time.sleep(3)  # The scans of /proc end.
        actual = []
        for name, (job, connection) in jobs.items():
            with open(cluster.get_path(1, name), "ab", buffering=0) as file:
                get_error(os.fsync, file.fileno())
                if "--control" in sys.argv:
                    file.close()
                if job.is_alive():
                    connection.send("exit")
                actual.append(classify_result(job, cluster.get_path(0, name)))
    print(f"results: expected=none lost {actual=}")
    return int("lost" in actual)


if __name__ == "__main__":
    exit_with_verdict(main)
