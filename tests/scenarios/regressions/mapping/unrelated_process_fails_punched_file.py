"""A process that waits for another volume does not make this one report a loss.

Readers load from PROT_READ mappings of O_RDWR descriptors while a job punches holes. Nobody stores.
An unrelated process with anonymous shared memory waits in mmap() for the paused node of another
cluster. The job's fsync and rename must succeed. --control omits the anonymous shared memory.
"""

import ctypes
import mmap
import multiprocessing
import os
import random
import sys
import threading
import time
from multiprocessing.synchronize import Event
from subprocess import PIPE, Popen

from fault_cluster import KIB, Cluster, ControlledCluster, exit_with_verdict, get_time, write_file
from shared_mapping import libc, lock_address_space
from uncommitted_changes import get_error

SIZE, HOLE_SIZE, READER_COUNT, DURATION = 256 * KIB, 9000, 3, 9
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2


def wait_in_mmap(path: str) -> None:
    with mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE if "--control" in sys.argv else mmap.MAP_SHARED):
        lock_address_space(path, SIZE, lambda: input("ready\n"))


def load_pages(path: str, stop: Event) -> None:
    with mmap.mmap(os.open(path, os.O_RDWR), SIZE, prot=mmap.PROT_READ) as mapping:
        while not stop.is_set():
            mapping.find(b"z")


def main() -> int:
    with ControlledCluster(1) as other_cluster, Cluster(1) as cluster:
        write_file(other_cluster.get_path(0, "asset"), bytes(SIZE))
        command = [sys.executable, *sys.argv, "--wait", other_cluster.get_path(0, "asset")]
        path, stop = cluster.get_path(0, "file"), multiprocessing.Event()
        write_file(path, b"a" * SIZE)
        readers = [
            multiprocessing.Process(target=load_pages, args=(path, stop))
            for _ in range(READER_COUNT)
        ]
        for reader in readers:
            reader.start()
        with Popen(command, stdin=PIPE, stdout=PIPE, bufsize=0) as unrelated_process:
            unrelated_process.stdout.readline()
            other_cluster.control_node(0, "pause")
            unrelated_process.stdin.write(b"\n")
            time.sleep(0.5)
            descriptor, deadline = os.open(path, os.O_WRONLY), get_time() + DURATION
            mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
            resumption = threading.Timer(DURATION, other_cluster.control_node, (0, "resume"))
            resumption.start()
            while get_time() < deadline:
                offset = ctypes.c_long(random.randrange(SIZE // 2))
                assert libc.fallocate(descriptor, mode, offset, ctypes.c_long(HOLE_SIZE)) == 0
            resumption.join()
        stop.set()
        for reader in readers:
            reader.join()
        actual = {
            "rename": get_error(os.rename, path, cluster.get_path(0, "done")),
            "fsync": get_error(os.fsync, descriptor),
        }
        os.close(descriptor)
    expected = {"rename": 0, "fsync": 0}
    print(f"{expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    if "--wait" in sys.argv:
        wait_in_mmap(sys.argv[-1])
    else:
        exit_with_verdict(main)
