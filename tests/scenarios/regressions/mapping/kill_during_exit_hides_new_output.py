"""A job whose exit waits on an evicted node does not end with 0 and old content if that node dies.

Node 1 loses its disk path, and two jobs there store to mapped holes and exit. The node is evicted,
and then killed. --control lets it rejoin instead.
"""

import os
import sys

from fault_cluster import ControlledCluster, exit_with_verdict
from regressions.mapping.exit_hides_lost_stores import (
    classify_result,
    create_output,
    run_job,
    start_process,
)
from uncommitted_changes import evict_node, get_error


def main() -> int:
    names = ("descriptor", "mapped")
    with ControlledCluster(3) as cluster:
        for name in names:
            create_output(cluster.get_path(1, name))
        jobs = {name: start_process(run_job, cluster.get_path(1, name)) for name in names}
        cluster.control_node(1, "disconnect-disk")
        for _, connection in jobs.values():
            connection.send("store")
        evict_node(cluster, 1)
        print(f"exit codes before the kill: {[job.exitcode for job, _ in jobs.values()]}")
        if "--control" not in sys.argv:
            cluster.control_node(1, "kill")
        cluster.control_node(1, "reconnect-disk", check=False)
        if "--control" not in sys.argv:
            cluster.control_node(1, "start")
        cluster.wait_until_healthy()
        paths = {name: cluster.get_path(0, name) for name in names}
        actual = {name: classify_result(job, paths[name]) for name, (job, _) in jobs.items()}
        errors = [get_error(os.rename, path, f"{path}.done") for path in paths.values()]
    print(f"results of the jobs: expected=none lost {actual=}; errno of rename: {errors}")
    return int("lost" in actual.values())


if __name__ == "__main__":
    exit_with_verdict(main)
