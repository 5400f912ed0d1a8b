"""A lost hole still gives EIO after a rollback and a live return to release 1.3.1.

Node 1 is killed while a job there has stored to a hole. --control omits the return.
"""

import os
import sys

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, run_rollfs
from regressions.mapping.exit_hides_lost_stores import create_output, start_process
from regressions.mapping.foreign_fsync_hides_lost_stores import store_and_exit
from releases import PREVIOUS_BINARY
from uncommitted_changes import get_error


def main() -> int:
    with ControlledCluster(2) as cluster:
        root, path = cluster.get_path(0), cluster.get_path(0, "frame")
        create_output(path)
        job, _ = start_process(store_and_exit, cluster.get_path(1, "frame"))
        cluster.control_node(1, "kill")
        job.kill()
        job.join()
        cluster.control_node(1, "start")
        assert get_error(read_file, path), "the file has no lost hole"
        run_rollfs("upgrade", "rollback", root)
        if "--control" not in sys.argv:
            run_rollfs("upgrade", "node", root, "--binary", PREVIOUS_BINARY)
        error = get_error(read_file, path)
    print(f"result of the read: expected=EIO actual={error and os.strerror(error)}")
    return int(not error)


if __name__ == "__main__":
    exit_with_verdict(main)
