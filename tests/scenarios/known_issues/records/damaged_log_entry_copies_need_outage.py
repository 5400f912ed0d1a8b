"""A crashed node's old file stays readable if both copies of another's log entry are damaged."""

import os
import signal
import time

from disk_image import CHECKPOINT_TIMEOUT, damage_entry_and_copy, list_log_entries
from fault_cluster import Cluster, exit_with_verdict, write_file
from regressions.damage.damaged_data_is_reported import get_read_error


def main() -> int:
    with Cluster(2) as cluster:
        statuses = cluster.wait_until_healthy()
        writer = next(node for node, status in enumerate(statuses) if status["node_id"] == 0)
        write_file(cluster.get_path(writer, "asset"), b"data")
        time.sleep(CHECKPOINT_TIMEOUT)
        entry_count = len(list_log_entries(cluster))
        for name in "abc":
            write_file(cluster.get_path(writer, name), b"x")
        os.killpg(os.getpgid(statuses[writer]["pid"]), signal.SIGSTOP)
        for offset in list_log_entries(cluster)[entry_count:-1]:
            damage_entry_and_copy(cluster, offset)
        cluster.control_node(writer, "kill")
        actual = get_read_error(cluster.get_path(1 - writer, "asset"))
        cluster.control_node(1 - writer, "kill")
    print(f"errno of the read: expected=0 {actual=}")
    return int(actual != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
