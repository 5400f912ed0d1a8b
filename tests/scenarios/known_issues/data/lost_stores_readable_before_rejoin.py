"""After a job has exited with status 0, its file has its stores or gives EIO, before any rejoin.

The job has no descriptor, but another process of its node has. That node loses its disk path, and
is evicted. --control omits the other process.
"""

import sys

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from regressions.mapping.exit_hides_lost_stores import (
    DATA,
    classify_result,
    hold_descriptors,
    run_job,
    start_process,
)
from uncommitted_changes import evict_node


def main() -> int:
    with ControlledCluster(3) as cluster:
        path = cluster.get_path(1, "unmapped")
        write_file(path, bytes(len(DATA)))
        holder, _ = start_process(hold_descriptors, [] if "--control" in sys.argv else [path])
        job, connection = start_process(run_job, path)
        cluster.control_node(1, "disconnect-disk")
        connection.send("store")
        evict_node(cluster, 1)
        job.join(10)
        actual = "waiting"
        if not job.is_alive():
            actual = classify_result(job, cluster.get_path(0, "unmapped"))
        cluster.control_node(1, "reconnect-disk")
        holder.kill()
        holder.join()
        job.join()
    print(f"result of the job: expected=not lost {actual=}")
    return int(actual == "lost")


if __name__ == "__main__":
    exit_with_verdict(main)
