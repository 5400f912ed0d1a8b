"""Shared mappings for scenarios."""

import contextlib
import ctypes
import mmap
import multiprocessing
import os
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator

from fault_cluster import write_file

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_ssize_t


def map_file(descriptor: int, size: int) -> ctypes.Array:
    """Unlike mmap.mmap, keeps no duplicate of `descriptor`, whose close would commit the stores."""
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = libc.mmap(None, size, protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    assert address != -1, f"mmap of size={size} failed"
    return (ctypes.c_char * size).from_address(address)


def map_read_only(path: str, size: int) -> int:
    """Returns the address of a new shared mapping, and keeps no descriptor."""
    with open(path, "rb") as file:
        address = libc.mmap(
            None, size, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0)
        )
    assert address != -1, f"mmap of size={size} failed"
    return address


def lock_address_space(path: str, size: int, wait_for_stall: Callable[[], object]) -> None:
    """Waits in mmap() with the address space locked, for a page of `path` that a thread loads.

    `wait_for_stall` must return once the mount of `path` has stopped serving reads.
    """
    with open(path, "rb") as file:
        arguments = (None, size, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))
        address = libc.mmap(*arguments)
        wait_for_stall()
        threading.Thread(target=libc.strnlen, args=(ctypes.c_void_p(address), 1)).start()
        time.sleep(0.2)
        libc.mmap(*arguments)


def unmap_file(mapping: ctypes.Array) -> None:
    assert libc.munmap(mapping, len(mapping)) == 0, f"munmap of size={len(mapping)} failed"


@contextlib.contextmanager
def poll_file(path: str) -> Iterator[None]:
    """Calls stat on `path` every 2 ms, which drops the writable pages of other nodes."""

    def repeat_stat() -> None:
        while True:
            os.stat(path)
            time.sleep(0.002)

    poller = multiprocessing.Process(target=repeat_stat, daemon=True)
    poller.start()
    try:
        yield
    finally:
        poller.kill()
        poller.join()


def count_read_results(
    read_range: Callable[[mmap.mmap, int], int], source: bytes, size: int, target_path: str
) -> Counter[str]:
    """Counts the correct, failed and lost reads of `size` bytes into a mapping of `target_path`.

    `read_range(mapping, offset)` reads from a file with the content `source` and returns the count.
    """
    results: Counter[str] = Counter()
    write_file(target_path, bytes(size))
    descriptor = os.open(target_path, os.O_RDWR)
    with mmap.mmap(descriptor, size) as mapping:
        for offset in reversed(range(0, len(source), size)):  # Avoids the read-ahead.
            try:
                byte_count = read_range(mapping, offset)
                mapping.flush()
                os.fsync(descriptor)
            except OSError:
                byte_count = -1
            if byte_count != size:
                results["failed"] += 1
            elif os.pread(descriptor, size, 0) != source[offset : offset + size]:
                results["lost"] += 1
            else:
                results["correct"] += 1
    with contextlib.suppress(OSError):
        os.close(descriptor)
    return results
