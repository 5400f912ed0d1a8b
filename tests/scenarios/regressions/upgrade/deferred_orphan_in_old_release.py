"""The mount and fsck of release 1.3.1 accept an orphan whose reclaim was deferred.

The holder of an orphan is killed, and so is its adopter during the grace period. The old release
then checks the volume, mounts it and frees the orphan.
"""

import contextlib
import json
import os
import subprocess
import time

from fault_cluster import MIB, ControlledCluster, exit_with_verdict, get_time
from releases import PREVIOUS_BINARY


def wait_for_orphan_count(cluster: ControlledCluster, count: int) -> bool:
    deadline = get_time() + 60
    while (cluster.get_status(0) or {}).get("orphan_count") != count:
        if get_time() > deadline:
            return False
        time.sleep(0.1)
    return True


def is_accepted(binary: str) -> bool:
    with ControlledCluster(2, arguments=["-o", "max_protocol=1.3"]) as cluster:
        descriptor = os.open(cluster.get_path(1, "scratch"), os.O_CREAT | os.O_RDWR)
        os.unlink(cluster.get_path(1, "scratch"))
        os.write(descriptor, bytes(MIB))
        os.fsync(descriptor)
        cluster.control_node(1, "kill")
        with contextlib.suppress(OSError):
            os.close(descriptor)
        assert wait_for_orphan_count(cluster, 1), "node 0 did not adopt the orphan"
        time.sleep(2)
        assert cluster.get_status(0)["orphan_count"] == 1, "the reclaim was not deferred"
        cluster.control_node(0, "kill")
        check = subprocess.run(
            [binary, "cluster", "fsck", cluster.directory, "--json"], stdout=subprocess.PIPE
        )
        report = json.loads(check.stdout)
        cluster.control_node(0, "start", "--binary", binary)
        is_freed = wait_for_orphan_count(cluster, 0)
    actual = (report["orphan_count"], report["problems"], is_freed, cluster.fsck_result.returncode)
    expected = (1, [], True, 0)
    print(f"{os.path.basename(binary)}: {expected=} {actual=}")
    return actual == expected


def run_test() -> int:
    return int(not is_accepted(PREVIOUS_BINARY))


if __name__ == "__main__":
    exit_with_verdict(run_test)
