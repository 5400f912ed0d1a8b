"""A live upgrade during a slow read from another mount into a mapping loses no data.

--control omits the upgrade.
"""

import mmap
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import (
    BINARY,
    ControlledCluster,
    exit_with_verdict,
    read_file,
    run_rollfs,
    write_file,
)

SIZE = 16384


def main() -> int:
    with ControlledCluster(2) as inputs, ControlledCluster(2) as cluster:
        path, remote_path = (cluster.get_path(node, "output") for node in (0, 1))
        write_file(path, b"o" * (8 << 20))
        write_file(inputs.get_path(1, "input"), b"r" * SIZE)
        with (
            open(inputs.get_path(0, "input"), "rb") as source,
            open(path, "r+b") as file,
            mmap.mmap(file.fileno(), 0) as mapping,
            memoryview(mapping)[:SIZE] as buffer,
            ThreadPoolExecutor() as pool,
        ):
            inputs.inject_fault("pause-disk", "--duration", "25s")
            read = pool.submit(os.preadv, source.fileno(), [buffer], 0)
            time.sleep(1)
            os.stat(remote_path)
            time.sleep(7)
            if "--control" not in sys.argv:
                command = ("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
                cluster.controller.apply(run_rollfs, command)
            inputs.inject_fault("heal")
            assert read.result() == SIZE, f"short read of size={read.result()}"
            try:
                os.fsync(file.fileno())
            except OSError as error:
                print(f"fsync: expected success, actual {error}")
                return 1
            count = read_file(remote_path).count(b"r")
    print(f"bytes of the read on another node after fsync: expected {SIZE}, actual {count}")
    return int(count != SIZE)


if __name__ == "__main__":
    exit_with_verdict(main)
