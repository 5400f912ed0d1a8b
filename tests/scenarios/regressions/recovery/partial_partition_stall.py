"""One partial partition stalls calls on the majority side for at most 30 s.

Three of nine nodes lose their links to five others, and all still reach the coordinator.
Each timed call is one mkdirat() on a node that is never
evicted. The control also cuts the three off from the coordinator, so that they cannot rejoin.
"""

import contextlib
import ctypes
import multiprocessing
import os
import sys
import time

from fault_cluster import (
    Cluster,
    exit_with_verdict,
    get_time,
    read_file,
)

NODE_COUNT, MINORITY_SIZE, WORKERS_PER_NODE = 9, 3, 8
STALL_LIMIT, PARTITION_DURATION = 30, 45
IS_CONTROL = "--control" in sys.argv
context = multiprocessing.get_context("fork")


def create_directories(
    cluster: Cluster, node: int, worker: int, is_stopping: ctypes.c_int, longest_calls: ctypes.Array
) -> None:
    directory = os.open(cluster.get_path(node, "shared"), os.O_RDONLY)
    index, sequence = node * WORKERS_PER_NODE + worker, 0
    while not is_stopping.value:
        start_time, sequence = get_time(), sequence + 1
        with contextlib.suppress(OSError):
            os.mkdir(f"{node}-{worker}-{sequence}", dir_fd=directory)
        longest_calls[index] = max(longest_calls[index], get_time() - start_time)
        time.sleep(1)


def measure_stall(cluster: Cluster) -> tuple[float, float, int]:
    statuses = cluster.wait_until_healthy()
    coordinator = next(node for node in range(NODE_COUNT) if statuses[node]["is_coordinator"])
    minority = [node for node in range(NODE_COUNT) if node != coordinator][:MINORITY_SIZE]
    os.mkdir(cluster.get_path(0, "shared"))
    is_stopping = context.RawValue("i")
    longest_calls = context.RawArray("d", NODE_COUNT * WORKERS_PER_NODE)
    workers = [
        context.Process(
            target=create_directories,
            daemon=True,
            args=(cluster, node, worker, is_stopping, longest_calls),
        )
        for node in range(NODE_COUNT)
        for worker in range(WORKERS_PER_NODE)
    ]
    for worker in workers:
        worker.start()
    time.sleep(6)
    baseline = max(longest_calls)
    # `partition` omits a paused node, so this keeps all links of the coordinator.
    if not IS_CONTROL:
        cluster.control_node(coordinator, "pause")
    cluster.inject_fault("partition", "--nodes", ",".join(map(str, minority)))
    if not IS_CONTROL:
        cluster.control_node(coordinator, "resume")
    time.sleep(PARTITION_DURATION)
    cluster.inject_fault("heal")
    is_stopping.value = 1
    deadline = get_time() + 80
    for worker in workers:
        worker.join(max(deadline - get_time(), 0))
    majority = [node for node in range(NODE_COUNT) if node not in minority]
    if any(
        cluster.get_status(node)["incarnation"] != statuses[node]["incarnation"]
        for node in majority
    ):
        raise RuntimeError("a node of the majority was evicted")
    log = read_file(f"{cluster.directory}/logs/node-{coordinator}.log").decode()
    stall = max(
        duration
        for index, duration in enumerate(longest_calls)
        if index // WORKERS_PER_NODE in majority
    )
    return baseline, stall, log.count(" evicts node ")


def main() -> int:
    try:
        with Cluster(NODE_COUNT, "8G", ("--disk-latency", "5ms")) as cluster:
            baseline, stall, eviction_count = measure_stall(cluster)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    print(
        f"longest mkdir on a healthy node: expected at most {STALL_LIMIT} s, actual {stall:.1f} s "
        f"({baseline:.1f} s before the partition; {eviction_count} evictions of {MINORITY_SIZE} "
        "nodes)"
    )
    return int(stall > STALL_LIMIT)


if __name__ == "__main__":
    exit_with_verdict(main)
