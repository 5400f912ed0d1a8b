"""A node whose program makes one long write is not evicted.

The buffer is a mapping of a file on a slower filesystem, here a second volume, so the kernel needs
some time to fetch each part. Node 2 calls stat meanwhile. --control writes the same mapping in
calls of 1 MiB.
"""

import mmap
import multiprocessing
import os
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, get_time, write_file

SIZE = 200 * MIB


def copy_mapping(source_path: str, target_path: str) -> str:
    call_size = MIB if "--control" in sys.argv else SIZE
    source, target = os.open(source_path, os.O_RDONLY), os.open(target_path, os.O_WRONLY)
    view = memoryview(mmap.mmap(source, SIZE, prot=mmap.PROT_READ))
    try:
        for offset in range(0, SIZE, call_size):
            if (count := os.write(target, view[offset : offset + call_size])) != call_size:
                return f"short write of {count} bytes"
        os.fsync(target)
    except OSError as error:
        return str(error)
    return "success"


def main() -> int:
    with Cluster(1) as source, Cluster(3) as cluster, multiprocessing.Pool(1) as pool:
        write_file(source.get_path(0, "input"), os.urandom(SIZE))
        source.control_node(0, "stop")
        source.control_node(0, "start")
        source.inject_fault("slow-disk", "--latency", "700ms")
        write_file(cluster.get_path(0, "output"), b"")
        paths = source.get_path(0, "input"), cluster.get_path(1, "output")
        call = pool.apply_async(copy_mapping, paths)
        longest_stat, copy_start_time = 0.0, get_time()
        while not call.ready():
            time.sleep(0.5)
            start_time = get_time()
            os.stat(cluster.get_path(2, "output"))
            longest_stat = max(longest_stat, get_time() - start_time)
        duration = get_time() - copy_start_time
        source.inject_fault("heal")
        evictions = cluster.wait_until_healthy()[0]["evictions"]
        outcome = call.get()
    print(f"evictions: expected none, actual {evictions}")
    print(f"{outcome=} {duration=:.1f} {longest_stat=:.1f}")
    return int(bool(evictions) or outcome != "success")


if __name__ == "__main__":
    exit_with_verdict(main)
