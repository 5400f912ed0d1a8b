"""The set-up of scenarios with a marked file of size 0, which only release 1.3.0 leaves."""

import contextlib
import os
from collections.abc import Iterator

from fault_cluster import BINARY, ControlledCluster


@contextlib.contextmanager
def start_old_cluster() -> Iterator[ControlledCluster]:
    """Both nodes have release 1.3.0, and defer writes."""
    arguments = ["--binary", os.environ["ROLLFS_1_3_0_BINARY"], "-o", "durability=close"]
    with ControlledCluster(2, arguments=arguments) as cluster:
        yield cluster


def lose_first_writes(cluster: ControlledCluster, *names: str) -> None:
    """Creates each file on node 1, and kills that node before it can commit their data.

    Node 0 then gets the binary under test.
    """
    descriptors = [os.open(cluster.get_path(1, name), os.O_WRONLY | os.O_CREAT) for name in names]
    cluster.control_node(1, "disconnect-disk")
    for descriptor in descriptors:
        os.write(descriptor, b"lost data")
    cluster.control_node(1, "kill")
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    cluster.control_node(0, "stop")
    cluster.control_node(0, "start", "--binary", BINARY)
