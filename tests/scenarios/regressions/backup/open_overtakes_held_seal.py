"""A file that is closed during a freeze is sealed at the thaw, before any node can write it again.

Node 0 closes the file, and a process on each node then opens it for writing.
"""

import errno
import os
import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, run_rollfs

OPEN_SOURCE = """
import os, sys
try:
    os.open(sys.argv[1], os.O_WRONLY)
except OSError as error:
    sys.exit(error.errno + 100)
"""


def main() -> int:
    with ControlledCluster(2) as cluster:
        root, paths = cluster.get_path(0), [cluster.get_path(node, "out/file") for node in (0, 1)]
        os.mkdir(f"{root}/out")
        run_rollfs("seal", "--on-close", f"{root}/out")
        descriptor = os.open(paths[0], os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"frame")
        run_rollfs("freeze", root, "--timeout", "100s")
        os.close(descriptor)
        time.sleep(2)
        writers = [subprocess.Popen([sys.executable, "-c", OPEN_SOURCE, path]) for path in paths]
        time.sleep(1)
        seals = [os.getxattr(paths[1], "system.rollfs.seal")]
        run_rollfs("thaw", root)
        errors = [writer.wait(60) - 100 for writer in writers]
        seals.append(os.getxattr(paths[1], "system.rollfs.seal"))
    print(f"expected EPERM twice, and a seal only after the thaw; actual {errors=} {seals=}")
    return int(errors != [errno.EPERM] * 2 or seals != [b"on-close", b"sealed"])


if __name__ == "__main__":
    exit_with_verdict(main)
