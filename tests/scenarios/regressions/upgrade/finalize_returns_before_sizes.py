"""`upgrade finalize` returns only when the open files have their sizes.

Under protocol 1.3, node 0 has many files open, and node 1 appends and fsyncs a record to each.
After the finalize has returned, node 1 appends another record to one of them. A write with
RWF_APPEND on node 0 must then follow both records.
--control waits 10 s after the finalize.
"""

import os
import resource
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file

FILE_COUNT = 10000


def run_test() -> int:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(2, "4G") as cluster, ThreadPoolExecutor(16) as executor:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        # A child that inherited the descriptors would close them, and delay the command.
        start_reader, start_writer = os.pipe()
        if (operator := os.fork()) == 0:
            os.close(start_writer)
            os.read(start_reader, 1)
            os._exit(run_rollfs("upgrade", "finalize", cluster.get_path(0), check=False).returncode)
        descriptors = {
            str(index): os.open(cluster.get_path(0, str(index)), os.O_WRONLY | os.O_CREAT)
            for index in range(FILE_COUNT)
        }
        try:
            name = max(descriptors, key=lambda name: os.fstat(descriptors[name]).st_ino)
            list(
                executor.map(
                    lambda name: write_file(cluster.get_path(1, name), b"A", "ab"), descriptors
                )
            )
            os.close(start_writer)
            assert os.waitpid(operator, 0)[1] == 0, "the finalize has failed"
            if "--control" in sys.argv:
                time.sleep(10)
            write_file(cluster.get_path(1, name), b"B", "ab")
            os.pwritev(descriptors[name], [b"C"], 0, os.RWF_APPEND)
            content = read_file(cluster.get_path(1, name))
        finally:
            for descriptor in descriptors.values():
                os.close(descriptor)
    print(f"records: expected b'ABC', actual {content}")
    return int(content != b"ABC")


if __name__ == "__main__":
    exit_with_verdict(run_test)
