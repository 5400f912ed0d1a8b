"""A dup2 that waits for the mark of its lost stores keeps waiting across a crash of the daemon.

The job's node is evicted and has no disk path. --control omits the crash.
"""

import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from node_log import wait_for_log_line
from regressions.mapping.exec_hides_lost_stores import OBSERVATION_DURATION, run_job
from regressions.mapping.exit_hides_lost_stores import DATA, classify_result, start_process
from uncommitted_changes import evict_node


def main() -> int:
    with ControlledCluster(3) as cluster:
        write_file(cluster.get_path(1, "dup2"), bytes(len(DATA)))
        job, connection = start_process(run_job, cluster.get_path(1, "dup2"))
        cluster.control_node(1, "disconnect-disk")
        connection.send("store")
        evict_node(cluster, 1)
        wait_for_log_line(cluster, 1, b"are lost")
        time.sleep(2)
        connection.send("end")
        job.join(4)
        if "--control" not in sys.argv:
            cluster.control_node(1, "crash")
        job.join(OBSERVATION_DURATION)
        path = cluster.get_path(0, "dup2")
        actual = ["waiting" if job.is_alive() else classify_result(job, path)]
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        actual.append(classify_result(job, path))
    print(f"results before and after the rejoin: expected=none lost {actual=}")
    return int("lost" in actual)


if __name__ == "__main__":
    exit_with_verdict(main)
