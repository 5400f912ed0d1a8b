"""After a job has exited with status 0, its file has its stores or gives EIO, before any rejoin.

The job has no descriptor, but another process of its node has. The job exits during a fault:
- `disk`: the node loses its disk path, and is evicted.
- `pause`: the node is paused and evicted, and resumes without its disk path.
- `crash`: as `disk`, but the daemon crashes after the expiry of its lease.
- `lapse`: the whole disk pauses for longer than the lease, which loses no store.
Further arguments select the faults. --control omits the other process.
"""

import ctypes
import os
import sys
import time
from multiprocessing.connection import Connection

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from regressions.mapping.exit_hides_lost_stores import (
    DATA,
    classify_result,
    hold_descriptors,
    start_process,
)
from shared_mapping import map_file
from uncommitted_changes import evict_node

FAULTS = ("disk", "pause", "crash", "lapse")
LEASE_LAPSE_DURATION = 6


def map_without_descriptor(path: str) -> ctypes.Array:
    with open(path, "r+b") as file:
        return map_file(file.fileno(), len(DATA))


def run_job(path: str, connection: Connection) -> None:
    mapping = map_without_descriptor(path)
    if os.path.basename(path) == "chroot":
        os.chroot(os.path.dirname(path))
    assert mapping.raw != DATA, "the stores would change nothing"
    connection.send("loaded")
    connection.recv()
    mapping[:] = DATA
    os._exit(0)


def run_fault(cluster: ControlledCluster, fault: str, name: str) -> list[str]:
    """Returns the result of the job before the rejoin and after it."""
    path, remote_path = cluster.get_path(1, name), cluster.get_path(0, name)
    write_file(path, bytes(len(DATA)))
    holder, _ = start_process(hold_descriptors, [] if "--control" in sys.argv else [path])
    job, connection = start_process(run_job, path)
    if fault == "lapse":
        cluster.inject_fault("pause-disk", "--duration", f"{LEASE_LAPSE_DURATION}s")
    else:
        cluster.control_node(1, "disconnect-disk")
    if fault == "pause":
        cluster.control_node(1, "pause")
    connection.send("store")
    if fault in ("crash", "lapse"):
        time.sleep(LEASE_LAPSE_DURATION)
    if fault == "crash":
        cluster.control_node(1, "crash")
    if fault != "lapse":
        evict_node(cluster, 1)
    if fault == "pause":
        cluster.control_node(1, "resume")
    job.join(4)
    results = ["waiting" if job.is_alive() else classify_result(job, remote_path)]
    cluster.control_node(1, "reconnect-disk")
    cluster.wait_until_healthy()
    os.listdir(cluster.get_path(1))  # Returns once the node has recorded its losses.
    results.append(classify_result(job, remote_path))
    holder.kill()
    holder.join()
    return results


def main() -> int:
    faults = [fault for fault in FAULTS if fault in sys.argv] or FAULTS
    with ControlledCluster(3) as cluster:
        actual = {fault: run_fault(cluster, fault, fault) for fault in faults}
    print(f"results of the jobs: expected=none lost, and durable after the lapse {actual=}")
    is_lost = any("lost" in results for results in actual.values())
    return int(is_lost or ("lapse" in actual and actual["lapse"][-1] != "durable"))


if __name__ == "__main__":
    exit_with_verdict(main)
