"""After a node is killed, writes on healthy nodes can use the free space of its pool.

Node 1 removes a file of 8 MiB from a full volume, and is killed 3 s later. Three other nodes then
write 64 KiB each. The writes may stall, but must not fail (STALL-3, SPC-1). The control omits the
kill.
"""

import contextlib
import errno
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import BinaryIO

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv
WRITER_NODES = (0, 2, 3)


def get_free_size(path: str) -> int:
    usage = os.statvfs(path)
    return usage.f_bavail * usage.f_frsize


def try_write(file: BinaryIO, size: int) -> str:
    try:
        file.write(b"x" * size)
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def fill_volume(path: str) -> None:
    with open(path, "ab", buffering=0) as file:
        time.sleep(0.5)  # statfs lags by about 0.1 s.
        os.posix_fallocate(file.fileno(), 0, get_free_size(path) - 2 * MIB)
        for size in (64 * KIB, 4 * KIB):
            while try_write(file, size) == "ok":
                pass


def run_test() -> int:
    with Cluster(4, "2G") as cluster, contextlib.ExitStack() as stack:
        write_file(cluster.get_path(1, "removed"), b"r" * 8 * MIB)
        files = [
            stack.enter_context(open(cluster.get_path(node, f"output{node}"), "wb", buffering=0))
            for node in WRITER_NODES
        ]
        fill_volume(cluster.get_path(0, "filler"))
        os.unlink(cluster.get_path(1, "removed"))
        time.sleep(3)
        free_mib = get_free_size(cluster.get_path(0)) // MIB
        if free_mib < 7:
            raise RuntimeError(f"free_mib={free_mib} after the removal, expected at least 7")
        if not IS_CONTROL:
            cluster.control_node(1, "kill")
        with ThreadPoolExecutor(len(files)) as executor:
            results = list(executor.map(lambda file: try_write(file, 64 * KIB), files))
    expected = ["ok"] * len(files)
    print(f"writes of 64 KiB with {free_mib} MiB free: expected {expected}, actual {results}")
    return 0 if results == expected else 1


if __name__ == "__main__":
    exit_with_verdict(run_test)
