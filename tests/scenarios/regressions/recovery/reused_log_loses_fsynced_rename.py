"""A late write of a fenced node does not undo a change that was made durable after its replay.

The volume has 8 slots and 6 nodes. The disk holds a log write of node 5, which is killed. Its next
mount renames a file and fsyncs the directory. The disk then executes the held write, seconds after
the replay, and node 5 is killed again. --control never executes the held write.
"""

import os
import signal
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, get_time, write_file
from uncommitted_changes import start_call

NODE, NODE_COUNT = 5, 6
RECOVERY_TIMEOUT = 60


def wait_for_recovery(cluster: ControlledCluster) -> None:
    deadline = get_time() + RECOVERY_TIMEOUT
    while get_time() < deadline:
        status = cluster.get_status(0)
        if status and len(status["members"]) == NODE_COUNT - 1 and not status["recoveries"]:
            return
        time.sleep(0.1)
    raise RuntimeError(f"node={NODE} is not recovered after {RECOVERY_TIMEOUT} s")


def rename_file(cluster: ControlledCluster, source: str, target: str) -> None:
    directory = cluster.get_path(NODE, "directory")
    os.rename(f"{directory}/{source}", f"{directory}/{target}")


def restart_node(cluster: ControlledCluster) -> int:
    """Brings the new log to the same position in each run. Returns the node's process group."""
    cluster.control_node(NODE, "kill")
    wait_for_recovery(cluster)
    cluster.control_node(NODE, "start")
    status = cluster.wait_until_healthy()[NODE]
    time.sleep(2)
    rename_file(cluster, "old", "tmp")
    time.sleep(2)
    rename_file(cluster, "tmp", "old")
    time.sleep(2)
    print(f"node={NODE} has slot={status['node_id']}")
    return os.getpgid(status["pid"])


def main() -> int:
    with ControlledCluster(NODE_COUNT) as cluster:
        os.mkdir(cluster.get_path(0, "directory"))
        write_file(cluster.get_path(0, "directory/old"), b"data")
        restart_node(cluster)
        cluster.inject_fault("hold-write", "--node", NODE, "--disconnect")
        start_call(rename_file, cluster, "old", "abc")
        cluster.control_node(NODE, "kill")
        cluster.control_node(NODE, "reconnect-disk")

        process_group = restart_node(cluster)
        rename_file(cluster, "old", "new")
        descriptor = os.open(cluster.get_path(NODE, "directory"), os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
        os.killpg(process_group, signal.SIGSTOP)
        if "--control" not in sys.argv:
            print(cluster.inject_fault("release-writes").stdout.strip())
        cluster.control_node(NODE, "kill")
        try:
            actual: object = os.listdir(cluster.get_path(0, "directory"))
        except OSError as error:
            actual = error
    print(f"entries of the directory: expected=['new'] actual={actual}")
    return int(actual != ["new"])


if __name__ == "__main__":
    exit_with_verdict(main)
