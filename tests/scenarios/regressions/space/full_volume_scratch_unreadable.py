"""Unsynced scratch files stay readable after a crash of the daemon on a full volume.

A job on node 0 keeps repeating its write after ENOSPC. With --control it ends before the crash.
"""

import contextlib
import errno
import os
import sys
import threading
import time

from fault_cluster import MIB, ControlledCluster, exit_with_verdict, get_time
from node_log import wait_for_log_line

FILE_COUNT, DATA, TIMEOUT = 12, b"y" * (4 * MIB), 20


def fill_volume(path: str, full_event: threading.Event, stop_event: threading.Event) -> None:
    with open(path, "wb", buffering=0) as file:
        while not stop_event.wait(0.01):
            with contextlib.suppress(OSError):
                while True:
                    file.write(b"x" * MIB)
            full_event.set()


def check_data(descriptor: int) -> str:
    try:
        return "data" if os.pread(descriptor, len(DATA), 0) == DATA else "wrong data"
    except OSError as error:
        return errno.errorcode[error.errno]


def main() -> int:
    with ControlledCluster(2, size="512M") as cluster, contextlib.ExitStack() as stack:
        flags = os.O_RDWR | os.O_TMPFILE
        descriptors = [os.open(cluster.get_path(1), flags) for _ in range(FILE_COUNT)]
        for descriptor in descriptors:
            stack.callback(os.closerange, descriptor, descriptor + 1)  # Ignores EIO.
            os.write(descriptor, DATA)
        full_event, stop_event = threading.Event(), threading.Event()
        arguments = (cluster.get_path(0, "filler"), full_event, stop_event)
        filler = threading.Thread(target=fill_volume, args=arguments)
        filler.start()
        stack.callback(filler.join)
        stack.callback(stop_event.set)
        assert full_event.wait(120)
        if "--control" in sys.argv:
            stop_event.set()
            filler.join()
        cluster.control_node(1, "crash")
        start_time = get_time()
        wait_for_log_line(cluster, 1, b"has rejoined")
        os.stat(cluster.get_path(1, "filler"))
        print(f"node 1 served another file after {get_time() - start_time:.1f} s")
        deadline = get_time() + TIMEOUT
        while "EIO" in (results := list(map(check_data, descriptors))) and get_time() < deadline:
            time.sleep(1)
    print(f"reads of the open, unlinked files: expected data, actual {results}")
    return int(set(results) != {"data"})


if __name__ == "__main__":
    exit_with_verdict(main)
