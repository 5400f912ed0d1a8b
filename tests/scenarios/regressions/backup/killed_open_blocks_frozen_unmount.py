"""A node unmounts cleanly during a freeze after a process was killed in an open for writing.

The open waits for a seal that the freeze holds. Both are on node 1, or with --remote only the open
is. --control omits the open.
"""

import os
import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, get_time, read_file, run_rollfs
from regressions.backup.open_overtakes_held_seal import OPEN_SOURCE

UNMOUNT_TIMEOUT = 20


def main() -> int:
    with ControlledCluster(2, "256M") as cluster:
        root, paths = cluster.get_path(0), [cluster.get_path(node, "out/file") for node in (0, 1)]
        os.mkdir(f"{root}/out")
        run_rollfs("seal", "--on-close", f"{root}/out")
        descriptor = os.open(paths[0 if "--remote" in sys.argv else 1], os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"frame")
        cluster.controller.apply(run_rollfs, ("freeze", root, "--timeout", "100s", "--job", "copy"))
        os.close(descriptor)
        time.sleep(1)
        if "--control" not in sys.argv:
            with subprocess.Popen([sys.executable, "-c", OPEN_SOURCE, paths[1]]) as writer:
                time.sleep(2)
                writer.kill()
        start_time = get_time()
        cluster.control_node(1, "stop", check=False)
        duration = get_time() - start_time
        print(read_file(f"{cluster.directory}/logs/node-1.log").splitlines()[-1].decode())
        run_rollfs("thaw", root, "--job", "copy", check=False)
        time.sleep(2)
        seal = os.getxattr(paths[0], "system.rollfs.seal")
    print(f"expected a seal, and an unmount within {UNMOUNT_TIMEOUT} s; actual {seal=} {duration=}")
    return int(seal != b"sealed" or duration > UNMOUNT_TIMEOUT)


if __name__ == "__main__":
    exit_with_verdict(main)
