"""Calls time out on a node that is cut off just after the commit of its live upgrade.

A node loses its peers, is upgraded live, and loses the disk as soon as the old daemon has exited,
while the new one replays its log. The node is evicted. On this soft mount, a call must fail with
EIO after 30 s. A disk latency of 100 ms lengthens the replay, so that the fault falls into it.
--control disconnects the disk after `upgrade node` has returned.
"""

import os
import select
import subprocess
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, get_time

CALL_TIMEOUT = 100


def run_test() -> int:
    with Cluster(3, arguments=["--disk-latency", "100ms"]) as cluster:
        statuses = cluster.wait_until_healthy()
        node = [status["is_coordinator"] for status in statuses].index(False)
        old_daemon = os.pidfd_open(statuses[node]["pid"])
        cluster.control_node(node, "isolate")
        processes = [
            subprocess.Popen(
                [BINARY, "upgrade", "node", cluster.get_path(node), "--binary", BINARY]
            )
        ]
        try:
            assert select.select([old_daemon], [], [], 30)[0], "the old daemon has not exited"
            if "--control" in sys.argv:
                assert processes[0].wait(30) == 0, "the upgrade has failed"
            cluster.control_node(node, "disconnect-disk")
            start_time = get_time()
            processes.append(
                subprocess.Popen(
                    ["stat", "--file-system", cluster.get_path(node)], stdout=subprocess.DEVNULL
                )
            )
            try:
                assert processes[1].wait(CALL_TIMEOUT) != 0, "statfs has succeeded without a disk"
                has_returned = True
            except subprocess.TimeoutExpired:
                has_returned = False
            duration = get_time() - start_time
            assert len(cluster.get_status((node + 1) % 3)["members"]) == 2, (
                "the node was not evicted"
            )
        finally:
            for process in processes:
                process.kill()
    print(
        f"statfs on the evicted node: expected an error after about 30 s, actual "
        f"{'an error' if has_returned else 'no result'} after {duration:.0f} s"
    )
    return int(not has_returned)


if __name__ == "__main__":
    exit_with_verdict(run_test)
