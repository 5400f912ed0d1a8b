"""With `durability=close`, a copy_file_range to an O_SYNC descriptor must survive a crash.

--control writes the same data to that descriptor with pwrite.
"""

import os
import signal
import sys

from fault_cluster import Cluster, exit_with_verdict, read_file, write_file

IS_CONTROL = "--control" in sys.argv
RECORD = b"r" * 4096
RECORD_COUNT = 5


def run_test() -> int:
    with Cluster(2, arguments=["-o", "durability=close", "--disk-latency", "20ms"]) as cluster:
        process_group = os.getpgid(cluster.wait_until_healthy()[1]["pid"])
        write_file(cluster.get_path(1, "source"), RECORD)
        write_file(cluster.get_path(1, "target"), b"")
        source = os.open(cluster.get_path(1, "source"), os.O_RDONLY)
        target = os.open(cluster.get_path(1, "target"), os.O_WRONLY | os.O_SYNC)
        written_size = 0
        for _ in range(RECORD_COUNT):
            if IS_CONTROL:
                written_size += os.pwrite(target, RECORD, written_size)
            else:
                written_size += os.copy_file_range(source, target, len(RECORD), 0, written_size)
        os.killpg(process_group, signal.SIGKILL)
        content = read_file(cluster.get_path(0, "target"))
        for descriptor in (source, target):
            os.closerange(descriptor, descriptor + 1)  # Unlike close, it ignores ENOTCONN.
    print(f"{len(content)} of {written_size} acknowledged bytes survived")
    return int(content != RECORD * RECORD_COUNT)


if __name__ == "__main__":
    exit_with_verdict(run_test)
