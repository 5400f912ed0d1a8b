"""An append that takes over 5 s is contiguous in the file.

The disk has a latency of 30 ms, and node 1 appends one byte every 0.2 s meanwhile.
--control appends less.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file

SIZE = (4 if "--control" in sys.argv else 128) * MIB


def main() -> int:
    with Cluster(2, "2G") as cluster, ThreadPoolExecutor(1) as executor:
        write_file(cluster.get_path(0, "log"), b"")
        descriptors = [
            os.open(cluster.get_path(node, "log"), os.O_WRONLY | os.O_APPEND) for node in range(2)
        ]
        cluster.inject_fault("slow-disk", "--latency", "30ms")
        call = executor.submit(os.write, descriptors[0], b"a" * SIZE)
        while not call.done():
            os.write(descriptors[1], b"\n")
            time.sleep(0.2)
        cluster.inject_fault("heal")
        assert call.result() == SIZE, "the append was short"
        for descriptor in descriptors:
            os.close(descriptor)
        part_count = len(read_file(cluster.get_path(0, "log")).split())
    print(f"parts of the append: expected=1 actual={part_count}")
    return int(part_count != 1)


if __name__ == "__main__":
    exit_with_verdict(main)
