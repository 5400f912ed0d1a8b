"""The processes of a mount see what another node has changed while it had no daemon."""

import json
import os
import signal

from fault_cluster import ControlledCluster, exit_with_verdict, run_rollfs
from mount_state import check_state_across
from node_log import wait_for_log_line


def main() -> int:
    daemon_id = 0

    def stop_daemon(cluster: ControlledCluster) -> None:
        nonlocal daemon_id
        status = cluster.controller.apply(run_rollfs, ("status", cluster.get_path(0), "--json"))
        daemon_id = json.loads(status.stdout)["pid"]
        os.kill(daemon_id, signal.SIGSTOP)
        wait_for_log_line(cluster, 1, b"is recovered")

    def restart_daemon(cluster: ControlledCluster) -> None:
        os.kill(daemon_id, signal.SIGKILL)
        wait_for_log_line(cluster, 0, b"has rejoined")

    return check_state_across(stop_daemon, restart_daemon)


if __name__ == "__main__":
    exit_with_verdict(main)
