"""sendfile reads a sealed file on a node that has an O_RDWR descriptor from before its rejoin."""

import contextlib
import os
from collections.abc import Callable

from fault_cluster import ControlledCluster, exit_with_verdict, run_rollfs, write_file
from node_log import wait_for_log_line
from uncommitted_changes import get_error


def copy_file(path: str) -> int | None:
    with open(path, "rb") as source:
        return get_error(os.sendfile, os.memfd_create("copy"), source.fileno(), 0, 5)


def main(read_pages: Callable[[str], int | None] = copy_file, open_flags: int = os.O_RDWR) -> int:
    with ControlledCluster(3, arguments=("-o", "hard")) as cluster:
        path, remote_path = (cluster.get_path(node, "texture") for node in (1, 0))
        write_file(remote_path, b"texel")
        descriptor = os.open(path, open_flags)
        cluster.control_node(1, "pause")
        wait_for_log_line(cluster, 0, b"is recovered")
        cluster.controller.apply(run_rollfs, ("seal", remote_path))
        cluster.control_node(1, "resume")
        wait_for_log_line(cluster, 1, b"has rejoined")
        actual = read_pages(path)
        with contextlib.suppress(OSError):
            os.close(descriptor)
    print(f"result of {read_pages.__name__}: expected=0 {actual=}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
