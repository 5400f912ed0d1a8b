"""A minimal io_uring for scenarios."""

import ctypes
import mmap
import struct

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, SYS_IO_URING_REGISTER = 425, 426, 427
IORING_OFF_SQES, IORING_OP_WRITEV, IORING_OP_WRITE = 0x10000000, 2, 23
IORING_OP_READ = 22
ENTRY_COUNT = 8
libc = ctypes.CDLL(None)


class Ring:
    def __init__(self) -> None:
        parameters = ctypes.create_string_buffer(120)
        self.descriptor = libc.syscall(SYS_IO_URING_SETUP, ENTRY_COUNT, parameters)
        assert self.descriptor >= 0, "io_uring_setup failed"
        self.submission_count = self.completion_count = 0
        self.tail_offset, self.array_offset, self.head_offset, self.completion_offset = (
            struct.unpack_from("44xI16xI12xI16xI", parameters)
        )
        self.queues = mmap.mmap(self.descriptor, self.array_offset + 4 * ENTRY_COUNT)
        self.entries = mmap.mmap(self.descriptor, 64 * ENTRY_COUNT, offset=IORING_OFF_SQES)

    def enter_ring(self, submission_count: int, completion_count: int) -> int:
        counts = (submission_count, completion_count)
        return libc.syscall(SYS_IO_URING_ENTER, self.descriptor, *counts, 1, None, ctypes.c_long(0))

    def submit_entry(self, *fields: int) -> None:
        """`fields` are opcode, flags, fd, off, addr, len and rw_flags of an io_uring_sqe."""
        index = self.submission_count % ENTRY_COUNT
        self.submission_count += 1
        struct.pack_into("BB2xiQQII32x", self.entries, 64 * index, *fields)
        struct.pack_into("I", self.queues, self.array_offset + 4 * index, index)
        struct.pack_into("I", self.queues, self.tail_offset, self.submission_count)
        assert self.enter_ring(1, 0) == 1, "io_uring_enter failed"

    def wait_for_result(self) -> int:
        while self.enter_ring(0, 1) < 0:
            pass
        offset = self.completion_offset + 16 * (self.completion_count % (2 * ENTRY_COUNT))
        (result,) = struct.unpack_from("8xi", self.queues, offset)
        self.completion_count += 1
        struct.pack_into("I", self.queues, self.head_offset, self.completion_count)
        return result
