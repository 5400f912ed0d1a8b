"""A freeze succeeds while a `quota set` waits for the assignment that the coordinator has resumed.

The node of a `quota set` is killed, and the operator repeats the command on another node.
--control omits that repetition.
"""

import os
import subprocess
import sys
import time

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, get_time, run_rollfs

DIRECTORY_COUNT = 600


def start_quota_set(cluster: ControlledCluster, node: int) -> subprocess.Popen[bytes]:
    root = cluster.get_path(node)
    arguments = ["quota", "set", root, "--path", f"{root}/tree", "--capacity", "1G"]
    return subprocess.Popen([BINARY, *arguments])


def main() -> int:
    with ControlledCluster(3) as cluster:
        statuses = cluster.wait_until_healthy()
        coordinator, victim, other = sorted(
            range(3), key=lambda n: not statuses[n]["is_coordinator"]
        )
        for index in range(DIRECTORY_COUNT):
            os.makedirs(cluster.get_path(other, f"tree/{index}"))
        cluster.inject_fault("slow-disk", "--latency", "20ms")
        commands = [start_quota_set(cluster, victim)]
        time.sleep(1.5)
        cluster.control_node(victim, "kill")
        root = cluster.get_path(coordinator)
        while (
            len((status := cluster.get_status(coordinator) or {}).get("members", [])) != 2
            or (status["recoveries"])
        ):
            time.sleep(0.1)
        time.sleep(1.5)
        if "--control" not in sys.argv:
            commands.append(start_quota_set(cluster, other))
        time.sleep(0.5)
        if '"is_being_assigned":true' not in run_rollfs(
            "quota", "list", root, "--json"
        ).stdout.replace(" ", ""):
            print("the assignment has already ended")
            return 2
        cluster.inject_fault("slow-disk", "--latency", "0s")
        start_time = get_time()
        result = run_rollfs("freeze", root, "--timeout", "40s", check=False)
        print(
            f"freeze: expected=0 actual={result.returncode} after {get_time() - start_time:.1f} s"
        )
        print(result.stderr)
        run_rollfs("thaw", root, check=False)
        for command in commands:
            command.wait(60)
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
