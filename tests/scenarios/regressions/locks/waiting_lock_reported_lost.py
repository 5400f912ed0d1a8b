"""A job that only waits for a file lock is treated as having lost it, after its node's disk outage.

The holder on another node unlocks while the waiter's node has no lease. --control unlocks after
the rejoin instead.
"""

import fcntl
import multiprocessing
import os
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, get_time, write_file

IS_CONTROL = "--control" in sys.argv
LEASE_EXPIRY_DURATION = 4


def lock_and_write(directory: str) -> list[str]:
    descriptor = os.open(f"{directory}/lock", os.O_RDWR)
    errors = []
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    except OSError as error:
        errors.append(f"flock: {error.strerror}")
    try:
        write_file(f"{directory}/unrelated", b"data")
    except OSError as error:
        errors.append(f"write of another file: {error.strerror}")
    return errors


def wait_for_eviction(cluster: ControlledCluster) -> None:
    deadline = get_time() + 60
    while not (status := cluster.get_status(0)) or len(status["members"]) == cluster.node_count:
        assert get_time() < deadline, "node 1 is still a member after 60 s"
        time.sleep(0.2)


def run_test() -> int:
    with ControlledCluster(3) as cluster, multiprocessing.Pool(1) as pool:
        with open(cluster.get_path(0, "lock"), "wb") as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
            job = pool.apply_async(lock_and_write, (cluster.get_path(1),))
            time.sleep(2)
            cluster.control_node(1, "disconnect-disk")
            time.sleep(LEASE_EXPIRY_DURATION)
            if not IS_CONTROL:
                fcntl.flock(holder, fcntl.LOCK_UN)
            wait_for_eviction(cluster)
            assert not job.ready(), "flock returned without a lease"
            cluster.control_node(1, "reconnect-disk")
            cluster.wait_until_healthy()
        errors = job.get(60)
    print(f"errors of the waiting job: expected [], actual {errors}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(run_test)
