"""After a rejoin, no node can rename a file that has lost writes.

First the daemon crashes a second time before the rejoin. Then the file has a modification time
in the future, as from a node with a fast clock. --control omits both.
"""

import errno
import os
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file
from uncommitted_changes import hold_stores

IS_CONTROL = "--control" in sys.argv


def is_loss_published(trigger: str) -> bool:
    with ControlledCluster(3) as cluster:
        path = cluster.get_path(1, "frame.tmp")
        write_file(path, b"first")
        if trigger == "future_time" and not IS_CONTROL:
            os.utime(path, (0, time.time() + 600))
            write_file(path, b"", "ab")
        with hold_stores(cluster, "frame.tmp"):
            for _ in range(2 if trigger == "second_crash" and not IS_CONTROL else 1):
                cluster.control_node(1, "crash")
                time.sleep(2)
        assert read_file(path) == b"first", "the crash did not lose the write"
        try:
            os.rename(cluster.get_path(0, "frame.tmp"), cluster.get_path(0, "frame"))
        except OSError as error:
            assert error.errno == errno.EIO, error
            return False
    return True


def main() -> int:
    triggers = list(filter(is_loss_published, ("second_crash", "future_time")))
    print(f"triggers that publish an incomplete file: expected none, actual {triggers}")
    return int(bool(triggers))


if __name__ == "__main__":
    exit_with_verdict(main)
