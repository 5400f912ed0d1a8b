"""A large call that ends early, or whose buffer maps its own file, leaves the file usable."""

import ctypes
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file

SIZE, TIMEOUT, PROT_NONE = 8 * MIB, 15, 0
DATA = os.urandom(SIZE)


def write_until_fault(descriptor: int) -> int:
    """Returns the count of a write whose buffer ends after exactly two requests."""
    buffer = mmap.mmap(-1, SIZE)
    buffer.write(DATA)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    ctypes.CDLL(None).mprotect(ctypes.c_void_p(address + 2 * MIB), SIZE - 2 * MIB, PROT_NONE)
    return os.pwrite(descriptor, buffer, 0)


def main() -> int:
    with Cluster(2) as cluster, ThreadPoolExecutor(1) as executor:
        local, remote = (cluster.get_path(node, "file") for node in (0, 1))
        write_file(local, b"")
        with open(local, "r+b", buffering=0) as file:
            count = write_until_fault(file.fileno())
            results = [executor.submit(read_file, remote).result(TIMEOUT) == DATA[:count]]
            os.pwrite(file.fileno(), DATA + bytes(2 * SIZE), 0)
            with mmap.mmap(file.fileno(), 0) as mapping, memoryview(mapping) as view:
                executor.submit(os.pwrite, file.fileno(), view[:SIZE], SIZE).result(TIMEOUT)
                executor.submit(os.preadv, file.fileno(), [view[2 * SIZE :]], 0).result(TIMEOUT)
                mapping.flush()
        results.append(read_file(remote) == 3 * DATA)
    print(f"short write of {count} bytes; right contents: expected all, actual {results}")
    return int(count != 2 * MIB or not all(results))


if __name__ == "__main__":
    exit_with_verdict(main)
