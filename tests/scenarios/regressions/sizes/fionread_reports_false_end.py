"""FIONREAD reports the unread bytes of an unchanged file during a pause of the whole disk.

--control omits the pause.
"""

import fcntl
import os
import struct
import sys
import termios
import time

from fault_cluster import ControlledCluster, exit_with_verdict, get_time, write_file

FILE_SIZE, PAUSE_DURATION = 1000, 8


def main() -> int:
    sizes: set[int] = set()
    with ControlledCluster(2) as cluster:
        write_file(cluster.get_path(0, "input"), bytes(FILE_SIZE))
        descriptor = os.open(cluster.get_path(1, "input"), os.O_RDONLY)
        if "--control" not in sys.argv:
            cluster.inject_fault("pause-disk", "--duration", f"{PAUSE_DURATION}s")
        deadline = get_time() + PAUSE_DURATION
        while get_time() < deadline:
            sizes.update(struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4))))
            time.sleep(0.1)
        os.close(descriptor)
    print(f"results of FIONREAD: expected={FILE_SIZE} actual={sorted(sizes)}")
    return int(sizes != {FILE_SIZE})


if __name__ == "__main__":
    exit_with_verdict(main)
