"""Rotations of the secret fail no call, also around a live upgrade and the kill of a node."""

import threading
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs, write_file


def exchange_files(cluster: Cluster, node: int, should_stop: threading.Event) -> int:
    """Returns the number of wrong reads."""
    round_count = wrong_count = 0
    while not should_stop.is_set():
        round_count += 1
        data = b"%d" % round_count
        write_file(cluster.get_path(node, str(node)), data)
        wrong_count += read_file(cluster.get_path(1 - node, str(node))) != data
    return wrong_count


def rotate_secrets(cluster: Cluster) -> None:
    for node in range(3):
        run_rollfs("secret", "rotate", cluster.get_path(node))
    run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", BINARY)
    cluster.control_node(2, "kill")
    run_rollfs("secret", "rotate", cluster.get_path(1))
    cluster.control_node(2, "start")


def run_scenario() -> int:
    should_stop = threading.Event()
    with Cluster(3) as cluster, ThreadPoolExecutor(2) as executor:
        loads = [executor.submit(exchange_files, cluster, node, should_stop) for node in range(2)]
        try:
            rotate_secrets(cluster)
        finally:
            should_stop.set()
        wrong_count = sum(load.result() for load in loads)
        rejoin_count = sum(status["rejoin_count"] for status in cluster.wait_until_healthy())
    actual = (wrong_count, rejoin_count, cluster.fsck_result.returncode)
    print(f"wrong reads, rejoins and the status of fsck: expected (0, 0, 0), actual {actual}")
    return int(any(actual))


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
