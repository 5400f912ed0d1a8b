"""Root outside the daemon's PID namespace can call fallocate on a set-ID file, which keeps the bit.

The second file also has capabilities. --control runs the daemon in the PID namespace of the caller.
"""

import os
import struct
import sys

from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node
from uncommitted_changes import get_error

CAPABILITIES = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)


def main() -> int:
    actual = []
    with Cluster(1) as cluster, mount_node(cluster, "--control" in sys.argv) as mountpoint:
        for has_capabilities in (False, True):
            os.mknod(path := f"{mountpoint}/program{has_capabilities}")
            os.chown(path, 1001, 1001)
            os.chmod(path, 0o4755)
            if has_capabilities:
                os.setxattr(path, "security.capability", CAPABILITIES)
            with open(path, "r+b") as file:
                error = get_error(os.posix_fallocate, file.fileno(), 0, 9)
            actual.append((error, oct(os.stat(path).st_mode)))
    expected = [(0, "0o104755")] * 2
    print(f"errno of fallocate and mode: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
