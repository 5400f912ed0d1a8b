"""Calls on a soft mount time out once a node that it has never known has evicted it.

Node 0 is the only member, and loses its disk path. Node 1 then mounts the volume. --control mounts
node 1 before the loss.
"""

import errno
import multiprocessing
import sys

from fault_cluster import Cluster, exit_with_verdict
from mount_state import wait_until
from uncommitted_changes import get_error

# The longest documented wait is 90 s from the lease expiry, and 30 s for the call.
CALL_TIMEOUT = 135


def open_absent_file(cluster: Cluster) -> None:
    sys.exit(get_error(open, cluster.get_path(0, "absent")))


def main() -> int:
    with Cluster(2) as cluster:
        if "--control" not in sys.argv:
            cluster.control_node(1, "stop")
        cluster.control_node(0, "disconnect-disk")
        if "--control" not in sys.argv:
            cluster.control_node(1, "start")
        assert wait_until(lambda: is_only_member(cluster)), "node 0 is still a member"
        caller = multiprocessing.Process(target=open_absent_file, args=(cluster,), daemon=True)
        caller.start()
        caller.join(CALL_TIMEOUT)
        actual = caller.exitcode
        cluster.control_node(0, "reconnect-disk")
        caller.join()
    print(f"errno of open after {CALL_TIMEOUT} s: expected={errno.EIO} {actual=}")
    return int(actual != errno.EIO)


def is_only_member(cluster: Cluster) -> bool:
    status = cluster.get_status(1)
    return bool(status and len(status["members"]) == 1)


if __name__ == "__main__":
    exit_with_verdict(main)
