"""Appends on a node without a lease succeed after the rejoin, with the right position.

Some wait for the kernel's lock behind another call that has begun before the lease expired. Others
start later, on unlinked files that have had no append. --control injects no fault.
"""

import contextlib
import ctypes
import errno
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import ControlledCluster, exit_with_verdict, write_file
from shared_mapping import libc

KEEP_SIZE_MODE, PUNCH_MODE = 1, 3


def allocate_range(descriptor: int, mode: int) -> None:
    assert libc.fallocate(descriptor, mode, ctypes.c_long(0), ctypes.c_long(8192)) == 0


CALLS: dict[str, Callable[[str, int], None]] = {
    "unlink": lambda path, _: os.unlink(path),
    "rename": lambda path, _: os.rename(path, f"{path}.other"),
    "replace": lambda path, _: os.rename(f"{path}.other", path),
    "allocate": lambda _, descriptor: allocate_range(descriptor, KEEP_SIZE_MODE),
    "extend": lambda _, descriptor: os.posix_fallocate(descriptor, 0, 4),
    "punch": lambda _, descriptor: allocate_range(descriptor, PUNCH_MODE),
}
ORPHANS = ["private_orphan", "shared_orphan"]


def append_byte(descriptor: int) -> object:
    try:
        os.pwritev(descriptor, [b"x"], -1, os.RWF_APPEND)
    except OSError as error:
        return error.strerror, os.fstat(descriptor).st_size
    return os.lseek(descriptor, 0, os.SEEK_CUR), os.fstat(descriptor).st_size


def main(accepts_eio: bool = True) -> int:
    with (
        ControlledCluster(3) as cluster,
        contextlib.ExitStack() as files,
        ThreadPoolExecutor(2 * len(CALLS) + len(ORPHANS)) as executor,
    ):
        paths = {case: cluster.get_path(1, f"{case}/log") for case in [*CALLS, *ORPHANS]}
        descriptors = {}
        for case, path in paths.items():
            os.mkdir(os.path.dirname(path))
            write_file(f"{path}.other", b"")
            write_file(path, b"data")
            descriptors[case] = files.enter_context(open(path, "r+b")).fileno()
        files.enter_context(open(cluster.get_path(0, "shared_orphan/log"), "rb"))
        for case in ORPHANS:
            os.unlink(paths[case])
        if "--control" not in sys.argv:
            cluster.control_node(1, "disconnect-disk")
        calls = [executor.submit(CALLS[case], paths[case], descriptors[case]) for case in CALLS]
        time.sleep(0.5)
        appends = {case: executor.submit(append_byte, descriptors[case]) for case in CALLS}
        time.sleep(7)
        appends |= {case: executor.submit(append_byte, descriptors[case]) for case in ORPHANS}
        time.sleep(0.5)
        cluster.control_node(1, "reconnect-disk")
        results = {case: append.result() for case, append in appends.items()}
        for call in calls:
            call.result()
    print(f"position and size: expected=(5, 5) actual={results}")
    if accepts_eio and results["extend"] == (os.strerror(errno.EIO), 4):  # See docs/limits.md.
        del results["extend"]
    return int(set(results.values()) != {(5, 5)})


if __name__ == "__main__":
    exit_with_verdict(main)
