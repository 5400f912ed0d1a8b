"""Calls on an evicted soft mount time out even after its former peers have been remounted.

Node 2 loses the disk and its peers, and is evicted. Only its peer network returns. Nodes 0 and 1
are then remounted one at a time. A call on node 2 must fail with EIO after 30 s. The control omits
the remounts.
"""

import errno
import multiprocessing
import os
import sys
import time

from fault_cluster import Cluster, exit_with_verdict, get_time

CALL_TIMEOUT = 75
context = multiprocessing.get_context("fork")


def query_space(cluster: Cluster) -> None:
    try:
        os.statvfs(cluster.get_path(2))
    except OSError as error:
        sys.exit(error.errno)


def run_scenario(cluster: Cluster) -> int:
    cluster.wait_until_healthy()
    cluster.control_node(2, "disconnect-disk")
    cluster.control_node(2, "isolate")
    time.sleep(15)
    cluster.control_node(2, "reconnect")
    if len(cluster.get_status(0)["members"]) != 2:
        raise RuntimeError("node 2 was not evicted")
    if "--control" not in sys.argv:
        for node in (0, 1):
            cluster.control_node(node, "stop")
            cluster.control_node(node, "start")
    caller = context.Process(target=query_space, args=(cluster,), daemon=True)
    start_time = get_time()
    caller.start()
    caller.join(CALL_TIMEOUT)
    outcome = "no result" if caller.is_alive() else errno.errorcode.get(caller.exitcode, "success")
    caller.kill()
    return outcome, get_time() - start_time


def main() -> int:
    try:
        with Cluster(3) as cluster:
            outcome, duration = run_scenario(cluster)
    except Exception as error:
        print(f"set-up failed: {error!r}")
        return 2
    print(
        "statfs on the evicted node: expected EIO after 30 s, "
        f"actual {outcome} after {duration:.0f} s"
    )
    return int(outcome != "EIO")


if __name__ == "__main__":
    exit_with_verdict(main)
