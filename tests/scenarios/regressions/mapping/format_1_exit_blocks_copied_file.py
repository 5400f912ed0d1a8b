"""On disk format 1, the exit of a job on an evicted node leaves a file readable that was replaced.

A job on node 1 stores to a mapping and exits with status 0 while its node is evicted. Node 0 then
truncates and rewrites the file with `cp -p` from an older source, and synchronizes it. Node 1
rejoins. --control omits -p.
"""

import os
import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file
from regressions.mapping.exit_hides_lost_stores import DATA, TIMEOUT, run_job, start_process
from uncommitted_changes import evict_node, get_error

NEW_DATA = b"new" * 9000


def main() -> int:
    with ControlledCluster(3, arguments=["--format", 1]) as cluster:
        source, target = f"{cluster.directory}/source", cluster.get_path(0, "frame")
        write_file(source, NEW_DATA)
        os.utime(source, (time.time() - 3600,) * 2)
        write_file(cluster.get_path(1, "frame"), bytes(len(DATA)))
        job, connection = start_process(run_job, cluster.get_path(1, "frame"))
        cluster.control_node(1, "disconnect-disk")
        connection.send("store")
        evict_node(cluster, 1)
        options = [] if "--control" in sys.argv else ["-p"]
        subprocess.run(["cp", *options, source, target], check=True)
        subprocess.run(["sync", target], check=True)
        assert read_file(cluster.get_path(2, "frame")) == NEW_DATA, "the copy has failed"
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        job.join(TIMEOUT)
        os.listdir(cluster.get_path(1))  # Returns once the node has recorded its losses.
        time.sleep(2)
        actual = get_error(read_file, cluster.get_path(2, "frame"))
    print(f"errno of a read of the synchronized copy: expected=0 {actual=}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
