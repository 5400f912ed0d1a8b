"""A plain read from another rollfs volume into a shared mapping keeps its data, or msync fails.

One healthy node. The job holds flock on its output. --control omits the flock, and --remote-stat
replaces it by another node that polls the output with stat.
"""

import fcntl
import mmap
import multiprocessing
import os
import sys
import time

from fault_cluster import KIB, Cluster, exit_with_verdict, write_file

SIZE, READ_COUNT = 16 * KIB, 250


def poll_file(path: str) -> None:
    while True:
        os.stat(path)
        time.sleep(0.02)


def main() -> int:
    with Cluster(2, arguments=["--disk-latency", "5ms"]) as inputs, Cluster(2) as outputs:
        data = b"".join(bytes([index + 1]) * SIZE for index in range(READ_COUNT))
        write_file(inputs.get_path(1, "source"), data)
        write_file(outputs.get_path(0, "target"), bytes(len(data)))
        poller = multiprocessing.Process(target=poll_file, args=(outputs.get_path(1, "target"),))
        poller.daemon = True
        if "--remote-stat" in sys.argv:
            poller.start()
        with (
            open(inputs.get_path(0, "source"), "rb") as source,
            open(outputs.get_path(0, "target"), "r+b") as target,
            mmap.mmap(target.fileno(), len(data)) as mapping,
        ):
            if len(sys.argv) == 2:
                fcntl.flock(target, fcntl.LOCK_EX)
            try:
                for offset in reversed(range(0, len(data), SIZE)):  # Avoids the read-ahead.
                    with memoryview(mapping)[offset : offset + SIZE] as buffer:
                        assert os.preadv(source.fileno(), [buffer], offset) == SIZE
                mapping.flush()
                os.fsync(target.fileno())
            except OSError as error:
                print(f"the loss is reported: {error}")
                return 0
            loss_count = target.read().count(0) // SIZE
        if poller.is_alive():
            poller.kill()
    print(f"lost reads of {READ_COUNT}: expected=0 actual={loss_count}")
    return int(loss_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
