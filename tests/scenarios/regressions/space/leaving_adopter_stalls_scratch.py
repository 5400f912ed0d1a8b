"""Scratch files stall for under 30 s if a node dies while the adopter of its slot is unmounting.

The unmount is long because it frees a large file on a slow disk. --control omits the unmount.
"""

import os
import secrets
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

from fault_cluster import Cluster, exit_with_verdict, get_time, run_rollfs

IS_CONTROL = "--control" in sys.argv
STALL_LIMIT_S = 30


def use_scratch_directory(directory: str) -> None:
    for _ in range(20):
        with open(f"{directory}/{secrets.token_hex(8)}", "x+b") as file:
            os.unlink(file.name)


def use_and_list_directory(directory: str) -> None:
    use_scratch_directory(directory)
    os.listdir(directory)


def main() -> int:
    with Cluster(4, size="200T", arguments=["--disk-latency", "0us"]) as cluster:
        os.mkdir(cluster.get_path(0, "scratch"))
        with open(cluster.get_path(0, "large"), "wb") as file:
            os.posix_fallocate(file.fileno(), 0, 6 << 40)
        run_rollfs("cluster", "down", cluster.directory)
        run_rollfs("cluster", "up", cluster.directory, "--nodes", 4, "--disk-latency", "10ms")
        statuses = cluster.wait_until_healthy()
        # Without slot 2, the member in slot 3 is its adopter.
        observer, other, victim, adopter = sorted(range(4), key=lambda n: statuses[n]["node_id"])
        for node in (victim, observer, other) * 3:
            use_scratch_directory(cluster.get_path(node, "scratch"))
        os.unlink(cluster.get_path(adopter, "large"))
        if not IS_CONTROL:
            os.kill(statuses[adopter]["pid"], signal.SIGTERM)
        time.sleep(2)
        use_scratch_directory(cluster.get_path(victim, "scratch"))
        cluster.control_node(victim, "kill")
        with ThreadPoolExecutor(1) as executor:
            start_time = get_time()
            job = executor.submit(use_and_list_directory, cluster.get_path(observer, "scratch"))
            wait([job], timeout=STALL_LIMIT_S + 3)
            stall_duration = get_time() - start_time
            for node in (observer, other, adopter):  # A clean stop would finish the removal.
                cluster.control_node(node, "kill", check=False)
    print(f"expected a stall below {STALL_LIMIT_S} s, actual at least {stall_duration:.1f} s")
    return int(stall_duration > STALL_LIMIT_S)


if __name__ == "__main__":
    exit_with_verdict(main)
