"""sendfile reads a sealed file on a node that has an O_RDWR descriptor from before its rejoin."""

import contextlib
import os

from fault_cluster import ControlledCluster, exit_with_verdict, run_rollfs, write_file
from node_log import wait_for_log_line
from uncommitted_changes import get_error


def main() -> int:
    with ControlledCluster(3, arguments=("-o", "hard")) as cluster:
        path, remote_path = (cluster.get_path(node, "texture") for node in (1, 0))
        write_file(remote_path, b"texel")
        descriptor = os.open(path, os.O_RDWR)
        cluster.control_node(1, "pause")
        wait_for_log_line(cluster, 0, b"is recovered")
        cluster.controller.apply(run_rollfs, ("seal", remote_path))
        cluster.control_node(1, "resume")
        wait_for_log_line(cluster, 1, b"has rejoined")
        with open(path, "rb") as source:
            actual = get_error(os.sendfile, os.memfd_create("copy"), source.fileno(), 0, 5)
        with contextlib.suppress(OSError):
            os.close(descriptor)
    print(f"errno of sendfile: expected=0 {actual=}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
