"""A process that is aborted while it waits in io_uring_enter writes its core dump to the volume.

It needs a relative kernel.core_pattern. --control waits in pause() instead.
"""

import ctypes
import os
import resource
import signal
import sys
import time
from pathlib import Path

from fault_cluster import MIB, Cluster, exit_with_verdict

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, IORING_ENTER_GETEVENTS = 425, 426, 1
SKIP_STATUS = 77


def wait_for_signal(directory: str, ready_descriptor: int) -> None:
    os.chdir(directory)
    resource.setrlimit(resource.RLIMIT_CORE, (MIB, MIB))
    libc = ctypes.CDLL(None)
    ring = libc.syscall(SYS_IO_URING_SETUP, 4, ctypes.create_string_buffer(120))
    os.write(ready_descriptor, b"1")
    if "--control" in sys.argv:
        signal.pause()
    libc.syscall(SYS_IO_URING_ENTER, ring, 0, 1, IORING_ENTER_GETEVENTS, None, None)


def measure_core_size(directory: str) -> int:
    os.mkdir(directory)
    reader, writer = os.pipe()
    process_id = os.fork()
    if process_id == 0:
        try:
            wait_for_signal(directory, writer)
        finally:
            os._exit(1)
    os.close(writer)
    os.read(reader, 1)
    time.sleep(1)
    os.kill(process_id, signal.SIGABRT)
    os.waitpid(process_id, 0)
    return sum(path.stat().st_size for path in Path(directory).iterdir())


def main() -> int:
    with Cluster(1) as cluster:
        local_size = measure_core_size(f"{cluster.directory}/local")
        actual_size = measure_core_size(cluster.get_path(0, "job"))
    print(f"size of the core dump: {local_size} on tmpfs, {actual_size} on the volume")
    if local_size == 0:
        sys.exit(SKIP_STATUS)
    return int(actual_size == 0)


if __name__ == "__main__":
    exit_with_verdict(main)
