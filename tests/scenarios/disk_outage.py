"""A call on a soft mount during an outage of the whole disk."""

import errno
import os
from collections.abc import Sequence

from fault_cluster import ControlledCluster, get_time


def create_directory_during_outage(
    node_count: int, paused_nodes: Sequence[int], outage_duration: int
) -> bool:
    """Returns whether mkdir succeeds on node 0. `outage_duration` is in seconds."""
    with ControlledCluster(node_count) as cluster:
        cluster.wait_until_healthy()
        cluster.inject_fault("pause-disk", "--duration", f"{outage_duration}s")
        for node in paused_nodes:
            cluster.control_node(node, "pause")
        start_time, outcome = get_time(), "success"
        try:
            os.mkdir(cluster.get_path(0, "new"))
        except OSError as error:
            outcome = errno.errorcode[error.errno]
        duration = get_time() - start_time
    print(f"mkdir on node 0: expected=success actual={outcome} after {duration:.0f} s")
    return outcome == "success"
