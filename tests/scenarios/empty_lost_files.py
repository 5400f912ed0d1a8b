"""The set-up of scenarios with a marked file of size 0, which only release 1.3.0 leaves."""

import contextlib
import os
from collections.abc import Iterator

from fault_cluster import BINARY, ControlledCluster, run_rollfs


@contextlib.contextmanager
def start_mixed_cluster() -> Iterator[ControlledCluster]:
    """Node 0 has the binary under test, and node 1 has release 1.3.0. Both defer writes."""
    arguments = ["--binary", os.environ["ROLLFS_1_3_0_BINARY"], "-o", "durability=close"]
    with ControlledCluster(2, arguments=arguments) as cluster:
        run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
        yield cluster


def lose_first_writes(cluster: ControlledCluster, *names: str) -> None:
    """Creates each file on node 1, and kills that node before it can commit their data."""
    descriptors = [os.open(cluster.get_path(1, name), os.O_WRONLY | os.O_CREAT) for name in names]
    cluster.control_node(1, "disconnect-disk")
    for descriptor in descriptors:
        os.write(descriptor, b"lost data")
    cluster.control_node(1, "kill")
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)
