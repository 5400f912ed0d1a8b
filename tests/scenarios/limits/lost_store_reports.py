"""Who learns of lost stores after an eviction, in the cases that docs/limits.md states.

Each job calls munmap while its node has no disk path:
- `descriptor` has stored, and keeps its descriptor. It is signaled, or its close gives EIO.
- `child` has stored to the pages that its parent has mapped and loaded, and is signaled.
- `reader` has a read-only mapping of that file through an O_RDWR descriptor, and is signaled.
Another node can then rename neither the files nor their directory.
"""

import ctypes
import errno
import mmap
import multiprocessing
import os
import signal
import time
from multiprocessing.synchronize import Barrier

from fault_cluster import Cluster, exit_with_verdict, write_file
from node_log import wait_for_log_line
from shared_mapping import libc, map_file, unmap_file
from uncommitted_changes import get_error

SIZE, TIMEOUT = mmap.PAGESIZE, 90


def run_job(directory: str, variant: str, barrier: Barrier) -> None:
    descriptor = os.open(f"{directory}/{'a' if variant == 'descriptor' else 'b'}", os.O_RDWR)
    mapping = map_file(descriptor, SIZE)
    if variant != "descriptor":
        os.close(descriptor)
    if variant == "reader":
        libc.mprotect(ctypes.byref(mapping), SIZE, mmap.PROT_READ)
    barrier.wait(TIMEOUT)  # Each mmap drops the pages.
    assert len(mapping.raw) == SIZE
    if variant == "child" and os.fork() != 0:
        libc.mprotect(ctypes.byref(mapping), SIZE, mmap.PROT_READ)
        os._exit(-os.waitstatus_to_exitcode(os.wait()[1]))
    if variant != "reader":
        mapping[0] = b"x"
    barrier.wait(TIMEOUT)
    barrier.wait(TIMEOUT)
    time.sleep(0.5 if variant == "reader" else 0)
    unmap_file(mapping)
    if variant == "descriptor":
        try:
            os.close(descriptor)
        except OSError as error:
            os._exit(error.errno)


def main() -> int:
    with Cluster(3) as cluster:
        directory, barrier = cluster.get_path(1, "staging"), multiprocessing.Barrier(4)
        os.mkdir(directory)
        for name in "ab":
            write_file(f"{directory}/{name}", bytes(SIZE))
        jobs = {
            variant: multiprocessing.Process(
                target=run_job, args=(directory, variant, barrier), daemon=True
            )
            for variant in ("descriptor", "child", "reader")
        }
        for job in jobs.values():
            job.start()
        barrier.wait(TIMEOUT)
        barrier.wait(TIMEOUT)
        cluster.control_node(1, "disconnect-disk")
        barrier.wait(TIMEOUT)
        wait_for_log_line(cluster, 0, b"is recovered")
        cluster.control_node(1, "reconnect-disk")
        actual = {}
        for variant, job in jobs.items():
            job.join(TIMEOUT)
            actual[variant] = abs(job.exitcode)
        cluster.wait_until_healthy()
        os.listdir(directory)  # Returns once the node has recorded its losses.
        for name in ("staging/b", "staging"):
            actual[name] = get_error(os.rename, cluster.get_path(0, name), cluster.get_path(0, "b"))
    expected = {"child": signal.SIGBUS, "reader": signal.SIGBUS}
    expected |= {"staging/b": errno.EIO, "staging": errno.EIO}
    print(f"{expected=} {actual=}")
    return int(actual.pop("descriptor") not in (errno.EIO, signal.SIGBUS) or actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
