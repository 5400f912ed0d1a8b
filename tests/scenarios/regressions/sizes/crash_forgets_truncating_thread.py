"""A truncation that waits for a page across a crash of the daemon zeroes no later record.

Node 0 shrinks a log while a store to its mapping waits for the disk. Its daemon is killed, and
node 1 appends. The new daemon must withhold that record until the truncation has returned.
"""

import ctypes
import mmap
import multiprocessing
import os
import signal
import struct
import time
from pathlib import Path

from fault_cluster import KIB, Cluster, exit_with_verdict, read_file, write_file

SIZE, RECORD, TIMEOUT = 60 * KIB + 8, b"frame finished.\n", 120
AT_EMPTY_PATH, AT_STATX_DONT_SYNC = 0x1000, 0x4000
libc = ctypes.CDLL(None)


def get_cached_size(descriptor: int) -> int:
    status = ctypes.create_string_buffer(256)
    assert libc.statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, status) == 0
    return struct.unpack_from("40xQ", status)[0]


def store_last_byte(mapping: mmap.mmap) -> None:
    time.sleep(0.05)  # Lets the truncation start.
    mapping[SIZE - 1] = 1


def try_crash(cluster: Cluster, name: str) -> bool | None:
    """Returns whether the record is intact, or None if the daemon has withheld no page."""
    daemon_pid = cluster.wait_until_healthy()[0]["pid"]
    write_file(cluster.get_path(1, name), b"h" * (SIZE + 100))
    with open(cluster.get_path(0, name), "r+b") as log, mmap.mmap(log.fileno(), SIZE) as mapping:
        jobs = [
            multiprocessing.Process(target=os.ftruncate, args=(log.fileno(), SIZE)),
            multiprocessing.Process(target=store_last_byte, args=(mapping,)),
        ]
        for job in jobs:
            job.start()
        while get_cached_size(log.fileno()) != SIZE:
            time.sleep(0.001)
        os.kill(daemon_pid, signal.SIGKILL)
        write_file(cluster.get_path(1, name), RECORD, "ab")
        for job in jobs:
            job.join(TIMEOUT)
    tail = read_file(cluster.get_path(1, name))[SIZE:]
    print(f"expected {RECORD!r}, actual {tail!r}; exit codes {[job.exitcode for job in jobs]}")
    if tail != RECORD or jobs[0].exitcode != 0:
        return False
    messages = Path(cluster.directory, "logs/node-0.log").read_text()
    return "would zero the data" in messages or "block a change of the cached" in messages or None


def main() -> int:
    with Cluster(2, arguments=["--disk-latency", "100ms"]) as cluster:
        for attempt in range(5):
            if (is_intact := try_crash(cluster, f"log-{attempt}")) is not None:
                return int(not is_intact)
    print("the new daemon has never withheld the record")
    return 1


if __name__ == "__main__":
    exit_with_verdict(main)
