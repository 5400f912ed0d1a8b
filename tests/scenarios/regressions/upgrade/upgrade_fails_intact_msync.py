"""msync of an intact file succeeds after a live upgrade, despite an unrelated O_DIRECT read.

Another node has read the only store 8 s before the upgrade. --control omits the upgrade.
"""

import mmap
import os
import sys
import time

from fault_cluster import (
    BINARY,
    ControlledCluster,
    exit_with_verdict,
    read_file,
    run_rollfs,
    write_file,
)


def main() -> int:
    with ControlledCluster(2) as cluster:
        write_file(cluster.get_path(0, "frame"), bytes(mmap.PAGESIZE))
        local_descriptor = os.open(sys.executable, os.O_RDONLY | os.O_DIRECT)
        result = "success"
        try:
            with open(cluster.get_path(0, "frame"), "r+b") as file:
                with mmap.mmap(file.fileno(), 0) as mapping:
                    mapping[0] = 1
                    time.sleep(1)
                    os.readv(local_descriptor, [mmap.mmap(-1, mmap.PAGESIZE)])
                    assert read_file(cluster.get_path(1, "frame"))[0] == 1, "the store is missing"
                    time.sleep(8)
                    if "--control" not in sys.argv:
                        command = ("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
                        cluster.controller.apply(run_rollfs, command)
                    mapping.flush()
        except OSError as error:
            result = error.strerror
        os.close(local_descriptor)
    print(f"msync: expected success, actual {result}")
    return int(result != "success")


if __name__ == "__main__":
    exit_with_verdict(main)
