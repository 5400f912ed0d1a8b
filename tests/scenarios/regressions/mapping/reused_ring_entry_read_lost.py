"""An io_uring read into a shared mapping whose submission entry is reused keeps its data, or a call
fails.

The ring has one entry, and a NOP follows each read. Another node polls the target with stat.
--control uses a ring of 64 entries.
"""

import contextlib
import ctypes
import mmap
import multiprocessing
import os
import struct
import sys
import time

from fault_cluster import (
    MIB,
    Cluster,
    exit_with_verdict,
    write_file,
)

IS_CONTROL = "--control" in sys.argv
SIZE, READ_COUNT, ENTRY_COUNT = MIB // 2, 250, 64 if IS_CONTROL else 1
SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, IORING_OFF_SQES, IORING_OP_READ, IOSQE_ASYNC = (
    425,
    426,
    0x10000000,
    22,
    16,
)
libc = ctypes.CDLL(None)


class Ring:
    def __init__(self) -> None:
        parameters = ctypes.create_string_buffer(120)
        self.descriptor, self.submission_count = (
            libc.syscall(SYS_IO_URING_SETUP, ENTRY_COUNT, parameters),
            0,
        )
        assert self.descriptor >= 0, "io_uring_setup failed"
        self.tail_offset, self.array_offset, self.head_offset, self.completion_offset = (
            struct.unpack_from("44xI16xI12xI16xI", parameters)
        )
        self.queues = mmap.mmap(self.descriptor, self.array_offset + 4 * ENTRY_COUNT)
        self.entries = mmap.mmap(self.descriptor, 64 * ENTRY_COUNT, offset=IORING_OFF_SQES)

    def submit_entry(self, entry: bytes, min_completion_count: int) -> None:
        index = self.submission_count % ENTRY_COUNT
        self.submission_count += 1
        self.entries[64 * index : 64 * index + 64] = entry.ljust(64, b"\0")
        struct.pack_into("I", self.queues, self.array_offset + 4 * index, index)
        struct.pack_into("I", self.queues, self.tail_offset, self.submission_count)
        assert (
            libc.syscall(
                SYS_IO_URING_ENTER,
                self.descriptor,
                1,
                min_completion_count,
                1,
                None,
                ctypes.c_long(0),
            )
            == 1
        )

    def read_range(self, source: int, offset: int, address: int) -> int:
        self.submit_entry(
            struct.pack(
                "BBHiQQIIQ", IORING_OP_READ, IOSQE_ASYNC, 0, source, offset, address, SIZE, 0, 1
            ),
            0,
        )
        self.submit_entry(b"", 2)
        results = dict(
            struct.unpack_from(
                "Qi", self.queues, self.completion_offset + 16 * (index % (2 * ENTRY_COUNT))
            )
            for index in range(self.submission_count - 2, self.submission_count)
        )
        struct.pack_into("I", self.queues, self.head_offset, self.submission_count)
        return results[1]


def poll_file(path: str) -> None:
    while True:
        os.stat(path)
        time.sleep(0.002)


def run_test() -> int:
    with Cluster(2, arguments=["--disk-latency", "2ms"]) as cluster:
        write_file(
            cluster.get_path(1, "source"),
            b"".join(bytes([index + 1]) * SIZE for index in range(READ_COUNT)),
        )
        write_file(cluster.get_path(1, "target"), bytes(SIZE))
        poller = multiprocessing.Process(
            target=poll_file, args=(cluster.get_path(1, "target"),), daemon=True
        )
        poller.start()
        ring, success_count, loss_count = Ring(), 0, 0
        with (
            open(cluster.get_path(0, "source"), "rb") as source,
            open(cluster.get_path(0, "target"), "r+b") as target,
            mmap.mmap(target.fileno(), SIZE) as mapping,
        ):
            address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
            for index in reversed(range(READ_COUNT)):  # Avoids the read-ahead.
                if ring.read_range(source.fileno(), index * SIZE, address) == SIZE:
                    with contextlib.suppress(OSError):
                        os.fsync(target.fileno())
                        success_count += 1
                        loss_count += (
                            os.pread(target.fileno(), SIZE, 0) != bytes([index + 1]) * SIZE
                        )
        poller.kill()
    print(f"lost reads of {success_count} that succeeded: expected 0, actual {loss_count}")
    return int(loss_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_test)
