"""A minimal io_uring for scenarios."""

import contextlib
import ctypes
import mmap
import os
import struct

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, SYS_IO_URING_REGISTER = 425, 426, 427
IORING_OFF_SQES, IORING_OP_WRITEV, IORING_OP_WRITE = 0x10000000, 2, 23
IORING_OP_READ = 22
IORING_REGISTER_FILES, IORING_REGISTER_RING_FDS = 2, 20
IORING_ENTER_GETEVENTS, IORING_ENTER_REGISTERED_RING = 1, 16
ENTRY_COUNT = 8
libc = ctypes.CDLL(None)


class Ring:
    def __init__(self) -> None:
        parameters = ctypes.create_string_buffer(120)
        self.descriptor = libc.syscall(SYS_IO_URING_SETUP, ENTRY_COUNT, parameters)
        assert self.descriptor >= 0, "io_uring_setup failed"
        self.enter_flags = IORING_ENTER_GETEVENTS
        self.submission_count = self.completion_count = 0
        self.tail_offset, self.array_offset, self.head_offset, self.completion_offset = (
            struct.unpack_from("44xI16xI12xI16xI", parameters)
        )
        self.queues = mmap.mmap(self.descriptor, self.array_offset + 4 * ENTRY_COUNT)
        self.entries = mmap.mmap(self.descriptor, 64 * ENTRY_COUNT, offset=IORING_OFF_SQES)

    def enter_ring(self, submission_count: int, completion_count: int) -> int:
        arguments = (submission_count, completion_count, self.enter_flags, None, ctypes.c_long(0))
        return libc.syscall(SYS_IO_URING_ENTER, self.descriptor, *arguments)

    def register_resource(self, opcode: int, argument: ctypes.Array) -> None:
        result = libc.syscall(SYS_IO_URING_REGISTER, self.descriptor, opcode, argument, 1)
        assert result >= 0, f"io_uring_register with {opcode=} failed"

    def register_file(self, descriptor: int) -> None:
        """The file gets the index 0."""
        self.register_resource(IORING_REGISTER_FILES, (ctypes.c_int * 1)(descriptor))

    def close_descriptors(self) -> None:
        """Keeps the ring usable for this thread. Each mmap.mmap has a duplicate descriptor."""
        self.register_resource(IORING_REGISTER_RING_FDS, (ctypes.c_int * 4)(0, 0, self.descriptor))
        target = os.fstat(self.descriptor)
        for name in os.listdir("/proc/self/fd"):
            with contextlib.suppress(OSError):
                if os.path.samestat(os.fstat(int(name)), target):
                    os.close(int(name))
        self.descriptor = 0
        self.enter_flags |= IORING_ENTER_REGISTERED_RING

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
