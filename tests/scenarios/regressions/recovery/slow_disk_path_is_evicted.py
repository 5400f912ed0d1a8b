"""A node with a slow disk path is demoted. Once it cannot keep its lease, it is evicted."""

import time
from collections.abc import Callable
from typing import Any

from fault_cluster import Cluster, exit_with_verdict, get_time

TIMEOUT = 60


def wait_for_causes(
    cluster: Cluster, node: int, list_causes: Callable[[dict[str, Any]], dict[str, str]], name: str
) -> dict[str, str]:
    """Returns the causes by node name, once that of `name` is the slow disk path."""
    deadline = get_time() + TIMEOUT
    causes: dict[str, str] = {}
    while causes.get(name) != "slow_disk" and get_time() < deadline:
        time.sleep(0.2)
        if status := cluster.get_status(node):
            causes = list_causes(status)
    return causes


def list_demotions(status: dict[str, Any]) -> dict[str, str]:
    return {member["name"]: member["demotion_cause"] for member in status["members"]}


def list_evictions(status: dict[str, Any]) -> dict[str, str]:
    return {record["name"]: record["cause"] for record in status["evictions"]}


def run_scenario() -> int:
    with Cluster(3) as cluster:
        coordinator = [status["is_coordinator"] for status in cluster.wait_until_healthy()].index(
            True
        )
        slow_node = (coordinator + 1) % 3
        name = f"node-{slow_node}"
        cluster.inject_fault("slow-disk", "--node", slow_node, "--latency", "500ms")
        demotion = wait_for_causes(cluster, coordinator, list_demotions, name).get(name)
        cluster.inject_fault("slow-disk", "--node", slow_node, "--latency", "2500ms")
        evictions = wait_for_causes(cluster, coordinator, list_evictions, name)
        cluster.inject_fault("heal")
        cluster.wait_until_healthy()
    actual, expected = (demotion, evictions), ("slow_disk", {name: "slow_disk"})
    print(f"demotion and evictions: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
