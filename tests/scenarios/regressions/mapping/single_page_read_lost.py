"""An uninspectable read into one page of a shared mapping keeps its data through another mmap.

The second mmap runs while the read waits for the disk. --control runs the daemon in the PID
namespace of the reader.
"""

import mmap
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from pid_namespace import mount_node
from shared_mapping import count_read_results, map_file, unmap_file

SIZE, READ_COUNT = mmap.PAGESIZE, 5


def main() -> int:
    with (
        ControlledCluster(1) as cluster,
        mount_node(cluster, "--control" in sys.argv) as mountpoint,
    ):
        data, target_path = os.urandom(SIZE * READ_COUNT), f"{mountpoint}/target"

        def read_range(mapping: mmap.mmap, offset: int) -> int:
            write_file(cluster.get_path(0, f"source{offset}"), data)
            with open(f"{mountpoint}/source{offset}", "rb") as source, ThreadPoolExecutor() as pool:
                cluster.inject_fault("pause-disk", "--duration", "700ms")
                read = pool.submit(os.preadv, source.fileno(), [mapping], offset)
                time.sleep(0.2)
                unmap_file(map_file(target.fileno(), SIZE))
                return read.result()

        with open(target_path, "w+b") as target:
            results = count_read_results(read_range, data, SIZE, target_path)
    print(f"reads: expected none lost, actual {dict(results)}")
    return int(results["lost"] > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
