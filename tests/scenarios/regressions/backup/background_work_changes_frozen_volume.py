"""No log, slot table or allocation group changes during a freeze, and the work resumes after it.

Two removed files are closed during the freeze. A slow scrub runs, and a snapshot has just been
destroyed. --control omits all three.
"""

import json
import os
import sys
import time

from disk_image import CHECKPOINT_TIMEOUT, LOG_OFFSET, access_image
from fault_cluster import MIB, ControlledCluster, exit_with_verdict, run_rollfs, write_file
from mount_state import wait_until

VOLUME_SIZE, FILE_SIZE = 128 * MIB, 8 * MIB


def read_volume(cluster: ControlledCluster) -> dict[int, bytes]:
    return {
        offset: access_image(cluster, offset, MIB) for offset in range(LOG_OFFSET, VOLUME_SIZE, MIB)
    }


def main() -> int:
    with ControlledCluster(2, "128M") as cluster:
        root = cluster.get_path(0)
        for name in ("local", "remote", "retained", "kept"):
            write_file(f"{root}/{name}", b"x" * FILE_SIZE)
        descriptors = []
        if "--control" not in sys.argv:
            run_rollfs("snapshot", "create", root, "monday")
            for node, name in enumerate(("local", "remote")):
                descriptors.append(os.open(cluster.get_path(node, name), os.O_RDONLY))
                os.unlink(f"{root}/{name}")
            os.unlink(f"{root}/retained")
            run_rollfs("scrub", "start", root, "--rate", "1M")
            run_rollfs("snapshot", "destroy", root, "monday")
        run_rollfs("freeze", root, "--timeout", "120s")
        before = read_volume(cluster)
        for descriptor in descriptors:
            os.close(descriptor)
        run_rollfs("snapshot", "list", root)
        time.sleep(3 * CHECKPOINT_TIMEOUT)
        actual = [offset for offset, data in read_volume(cluster).items() if data != before[offset]]
        run_rollfs("thaw", root)
        has_resumed = wait_until(
            lambda: sum(status["orphan_count"] for status in cluster.wait_until_healthy()) == 0
        ) and (not descriptors or wait_for_scrub(root))
    print(f"offsets of changed MiB: expected=[] {actual=}; {has_resumed=}")
    return int(bool(actual) or not has_resumed)


def wait_for_scrub(root: str) -> bool:
    deadline = time.monotonic() + 60
    while json.loads(run_rollfs("scrub", "status", root, "--json").stdout)["state"] == "running":
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


if __name__ == "__main__":
    exit_with_verdict(main)
