"""A remote rename that the kernel cannot follow must not block the old parent forever.

Each failed lookup of the new name started further attempts, which kept the old name pinned. After
crossed moves, the lookups can keep failing with ELOOP. Here the worker has no descriptors for them.
"""

import os
import resource
import subprocess

from fault_cluster import Cluster, exit_with_verdict
from regressions.recovery.stuck_node_is_evicted import find_worker

TIMEOUT = 30
DESCRIPTOR_LIMIT = 3  # Allows no new descriptor, and still the poll() of the worker.


def move_directory(cluster: Cluster, source: str, target: str) -> None:
    os.stat(cluster.get_path(1, source))
    os.rename(cluster.get_path(0, source), cluster.get_path(0, target))


def run_scenario() -> int:
    with Cluster(2) as cluster:
        for name in ("first/moved", "second", "third"):
            os.makedirs(cluster.get_path(0, name))
        move_directory(cluster, "first/moved", "second/moved")  # Starts the worker.
        worker_id = find_worker(cluster.wait_until_healthy()[1]["pid"])
        limits = resource.prlimit(worker_id, resource.RLIMIT_NOFILE)
        resource.prlimit(worker_id, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, limits[1]))
        try:
            move_directory(cluster, "second/moved", "third/moved")
            command = ["test", "-e", cluster.get_path(1, "second/moved")]
            has_old_name = subprocess.run(command, check=False, timeout=TIMEOUT).returncode == 0
        except subprocess.TimeoutExpired:
            print(f"the old parent is still blocked after timeout={TIMEOUT} s")
            return 1
        finally:
            resource.prlimit(worker_id, resource.RLIMIT_NOFILE, limits)
        has_new_name = os.path.isdir(cluster.get_path(1, "third/moved"))
    print(f"{has_old_name=} {has_new_name=}")
    return int(has_old_name or not has_new_name)


if __name__ == "__main__":
    exit_with_verdict(run_scenario)
