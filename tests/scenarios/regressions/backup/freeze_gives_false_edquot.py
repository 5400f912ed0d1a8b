"""A call that needs the quota of files that another node has just closed succeeds beside a freeze.

The disk is slow, so the reclaim is still running when the freeze starts.
--control omits the freeze.
"""

import os
import resource
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import KIB, MIB, ControlledCluster, exit_with_verdict, run_rollfs, write_file
from mount_state import get_error

FILE_COUNT = 6000


def main() -> int:
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * FILE_COUNT, 2 * FILE_COUNT))
    with ControlledCluster(2, "4G") as cluster:
        root = cluster.get_path(0)
        os.mkdir(f"{root}/tree")
        run_rollfs("quota", "set", root, "--path", f"{root}/tree", "--capacity", "128M")
        paths = [f"{root}/tree/{index}" for index in range(FILE_COUNT)]
        for path in paths:
            write_file(path, b"x" * 16 * KIB)
        output = os.open(cluster.get_path(1, "tree/output"), os.O_CREAT | os.O_RDWR)
        descriptors = [os.open(path, os.O_RDONLY) for path in paths]
        for path in paths:
            os.unlink(path)
        cluster.inject_fault("slow-disk", "--latency", "40ms")
        for descriptor in descriptors:
            os.close(descriptor)
        with ThreadPoolExecutor(1) as executor:
            call = executor.submit(get_error, os.posix_fallocate, output, 0, 110 * MIB)
            if "--control" not in sys.argv:
                cluster.controller.apply(run_rollfs, ("freeze", root))
                time.sleep(0.5)
                cluster.controller.apply(run_rollfs, ("thaw", root))
        os.close(output)
    print(f"errno of fallocate: expected=0 actual={call.result()}")
    return int(call.result() != 0)


if __name__ == "__main__":
    exit_with_verdict(main)
