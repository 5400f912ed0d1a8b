"""A late write of a dead coordinator's view does not give two members different views of one epoch.

The coordinator is killed while the disk holds the first copy of a view that evicts another node.
Its successor commits the same epoch, and the disk then executes the held write. A member that is
isolated for about 2 s reads the view from the disk. `hold-write` skips views, so the scenario takes
the write out of the image and applies it later. --control never applies it.
"""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable

from disk_image import access_image
from fault_cluster import BINARY, KIB, ControlledCluster, exit_with_verdict, get_time

NODE_COUNT, RECORD_SIZE, MAX_ATTEMPT_COUNT = 6, 64 * KIB, 7
VIEW_OFFSETS = (4 * KIB, 516 * KIB)


def read_epoch(cluster: ControlledCluster, copy_index: int) -> int:
    return int.from_bytes(access_image(cluster, VIEW_OFFSETS[copy_index] + 24, 8), "little")


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = get_time() + 20
    while not condition():
        assert get_time() < deadline, "the condition is false after 20 s"
        time.sleep(0.001)


def get_view(cluster: ControlledCluster, node: int) -> tuple[int, list[str]]:
    status = cluster.get_status(node)
    return status["view_epoch"], sorted(member["name"] for member in status["members"])


def compare_views() -> bool | None:
    """Returns True for a fork, and None if the isolated member has skipped that epoch."""
    with ControlledCluster(NODE_COUNT) as cluster:
        statuses = cluster.wait_until_healthy()
        nodes = sorted(range(NODE_COUNT), key=lambda node: not statuses[node]["is_coordinator"])
        coordinator, isolated, evicted, witness, *_, spare = nodes
        if read_epoch(cluster, 0) % 2 == 0:  # Of two equal epochs, a reader takes copy 0.
            cluster.control_node(spare, "stop")
        time.sleep(2)
        epoch = read_epoch(cluster, 0)
        old_records = [access_image(cluster, offset, RECORD_SIZE) for offset in VIEW_OFFSETS]
        cluster.inject_fault("slow-disk", "--latency", "150ms", "--node", coordinator)
        command = [BINARY, "node", "evict", cluster.get_path(coordinator), f"node-{evicted}"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as eviction:
            wait_until(lambda: read_epoch(cluster, 0) > epoch)
            os.killpg(os.getpgid(statuses[coordinator]["pid"]), signal.SIGKILL)
            eviction.kill()
        held_record = access_image(cluster, VIEW_OFFSETS[0], RECORD_SIZE)
        cluster.control_node(isolated, "isolate")
        time.sleep(0.25)
        for offset, record in zip(VIEW_OFFSETS, old_records, strict=True):
            access_image(cluster, offset, data=record)
        wait_until(lambda: read_epoch(cluster, 1) > epoch)
        if "--control" not in sys.argv:
            access_image(cluster, VIEW_OFFSETS[0], data=held_record)
        wait_until(lambda: get_view(cluster, isolated)[0] > epoch)
        actual, expected = get_view(cluster, isolated), get_view(cluster, witness)
        cluster.control_node(isolated, "reconnect")
        if {actual[0], expected[0]} != {epoch + 1}:
            cluster.control_node(coordinator, "kill")
            return None
        for node in (isolated, evicted, witness):
            os.mkdir(cluster.get_path(node, f"directory-{node}"))
        time.sleep(12)
        print(f"evictions: {cluster.get_status(witness).get('evictions')}")
        cluster.control_node(coordinator, "kill")
    print(f"view of the isolated member: expected={expected} actual={actual}")
    return actual != expected


def main() -> int:
    for _ in range(MAX_ATTEMPT_COUNT):
        if (has_forked := compare_views()) is not None:
            return int(has_forked)
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)
