"""close() reports lost stores after a live return to 1.3.1 and back, unless that is refused.

Another descriptor has already reported the loss. --control upgrades to the same release instead.
"""

import contextlib
import errno
import mmap
import os
import sys

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, run_rollfs, write_file
from releases import PREVIOUS_BINARY

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    with ControlledCluster(2) as cluster:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        path = cluster.get_path(1, "frame")
        write_file(path, bytes(mmap.PAGESIZE))
        descriptor = os.open(path, os.O_RDWR)
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[0] = 1
            cluster.control_node(1, "crash")
            cluster.wait_until_healthy()
            with contextlib.suppress(OSError), open(path, "rb") as file:
                assert file.read(1) == b"\0", "the crash did not lose the store"
                os.fsync(file.fileno())
            for binary in (BINARY if IS_CONTROL else PREVIOUS_BINARY, BINARY):
                run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", binary, check=False)
        error_code = None
        try:
            os.close(descriptor)
        except OSError as error:
            error_code = error.errno
    print(f"close: expected errno {errno.EIO}, actual {error_code}")
    return int(error_code != errno.EIO)


if __name__ == "__main__":
    exit_with_verdict(main)
