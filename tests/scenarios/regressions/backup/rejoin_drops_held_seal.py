"""A file that is closed during a freeze is sealed at the thaw, also if its node rejoins meanwhile.

The node is paused after the close until it is evicted. --control omits the pause.
"""

import os
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, get_time, run_rollfs
from regressions.upgrade.rejoin_follows_missed_changes import evict_node, resume_node

SEAL_TIMEOUT = 15


def main() -> int:
    with ControlledCluster(3) as cluster:
        root, path = cluster.get_path(0), cluster.get_path(1, "out/file")
        os.mkdir(f"{root}/out")
        run_rollfs("seal", "--on-close", f"{root}/out")
        descriptor = os.open(f"{root}/out/file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"frame")
        run_rollfs("freeze", root, "--timeout", "200s")
        os.close(descriptor)
        time.sleep(1)
        if "--control" not in sys.argv:
            evict_node(cluster)
            resume_node(cluster)
        cluster.wait_until_healthy()
        run_rollfs("thaw", root, check=False)  # Fails if the rejoin has ended the freeze.
        deadline = get_time() + SEAL_TIMEOUT
        while (actual := os.getxattr(path, "system.rollfs.seal")) != b"sealed":
            if get_time() > deadline:
                break
            time.sleep(0.2)
    print(f"seal state after the thaw: expected=b'sealed' {actual=}")
    return int(actual != b"sealed")


if __name__ == "__main__":
    exit_with_verdict(main)
