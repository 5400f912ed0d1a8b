"""On disk format 1, a file from O_TMPFILE can be linked after a restart of the daemon."""

import os

from fault_cluster import ControlledCluster, exit_with_verdict
from node_log import wait_for_log_line
from uncommitted_changes import get_error


def main() -> int:
    with ControlledCluster(2, arguments=("--format", 1, "-o", "hard")) as cluster:
        descriptors = os.open("/proc/self/fd", os.O_DIRECTORY)
        with open(os.open(cluster.get_path(1), os.O_TMPFILE | os.O_RDWR), "wb", 0) as file:
            file.write(b"data")
            os.fsync(file.fileno())
            cluster.control_node(1, "crash")
            wait_for_log_line(cluster, 1, b"has rejoined")
            target = cluster.get_path(1, "file")
            actual = get_error(lambda: os.link(str(file.fileno()), target, src_dir_fd=descriptors))
    print(f"errno of linkat: expected=0 {actual=}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
