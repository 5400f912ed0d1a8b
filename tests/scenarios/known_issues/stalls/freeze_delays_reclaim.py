"""A removed file is freed within 60 s of its last close, also if the volume is frozen.

--control omits the freeze.
"""

import os
import sys

from fault_cluster import MIB, ControlledCluster, exit_with_verdict, run_rollfs, write_file
from mount_state import TIMEOUT, wait_until

FILE_SIZE = 16 * MIB
IS_CONTROL = "--control" in sys.argv


def get_free_size(root: str) -> int:
    status = os.statvfs(root)
    return status.f_bfree * status.f_frsize


def main() -> int:
    with ControlledCluster(1, "256M") as cluster:
        root, path = cluster.get_path(0), cluster.get_path(0, "scratch")
        write_file(path, b"x" * FILE_SIZE)
        with open(path, "rb"):
            os.unlink(path)
            minimum_free_size = get_free_size(root) + FILE_SIZE // 2
            if not IS_CONTROL:
                run_rollfs("freeze", root, "--timeout", "300s")
        is_freed = wait_until(lambda: get_free_size(root) >= minimum_free_size)
        if not IS_CONTROL:
            run_rollfs("thaw", root)
        assert wait_until(lambda: get_free_size(root) >= minimum_free_size), "the file has leaked"
    print(f"the space is free within {TIMEOUT} s of the close: expected=True actual={is_freed}")
    return int(not is_freed)


if __name__ == "__main__":
    exit_with_verdict(main)
