"""No read sees part of a write, although the kernel splits both into requests of 1 MiB.

Each case has a writer and a reader, on one node or on two. The last one appends from two nodes.
"""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, write_file

SIZE, WRITE_COUNT, APPEND_SIZE = 8 * MIB, 20, 3 * MIB + 5
Writer = Callable[[int, bytes], object]
Reader = Callable[[int], bytes]


def write_buffer(descriptor: int, data: bytes) -> None:
    assert os.pwrite(descriptor, data, 0) == len(data), "the write was short"


def write_vector(descriptor: int, data: bytes) -> None:
    assert os.pwritev(descriptor, [data[:5], data[5:]], 0) == len(data), "the write was short"


def read_buffer(descriptor: int) -> bytes:
    return os.pread(descriptor, 2 * SIZE, 0)


def read_vector(descriptor: int) -> bytes:
    buffers = [bytearray(SIZE // 2), bytearray(SIZE // 2)]
    os.lseek(descriptor, 0, os.SEEK_SET)
    os.readv(descriptor, buffers)
    return b"".join(buffers)


def read_middle(descriptor: int) -> bytes:
    return os.pread(descriptor, 16384, SIZE // 2 - 8192)


def count_mixed_reads(paths: list[str], write: Writer, read: Reader, flags: int = 0) -> int:
    """`paths` are those of the writer and of the reader. `flags` are for the writer."""
    write_file(paths[0], bytes(SIZE))
    writer, reader = os.open(paths[0], os.O_RDWR | flags), os.open(paths[1], os.O_RDONLY)
    mixed_count = 0
    with ThreadPoolExecutor(1) as executor:
        for version in range(1, WRITE_COUNT):
            call = executor.submit(write, writer, bytes([version]) * SIZE)
            while not call.done():
                content = read(reader)
                mixed_count += content.count(content[:1]) != len(content)
            call.result()
    os.close(writer)
    os.close(reader)
    return mixed_count


def append_records(path: str, value: int) -> None:
    with open(path, "ab", buffering=0) as file:
        for index in range(WRITE_COUNT):
            assert file.write(bytes([value + index]) * APPEND_SIZE) == APPEND_SIZE


def count_mixed_records(paths: list[str]) -> int:
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(append_records, paths, [0, WRITE_COUNT]))
    content = read_file(paths[0])
    records = [content[index * APPEND_SIZE :][:APPEND_SIZE] for index in range(2 * WRITE_COUNT)]
    return sum(record.count(record[:1]) != APPEND_SIZE for record in records)


def main() -> int:
    with Cluster(2) as cluster:
        remote = [cluster.get_path(node, "table") for node in (0, 1)]
        local = [remote[0], remote[0]]
        counts = {
            "remote": count_mixed_reads(remote, write_buffer, read_buffer),
            "local": count_mixed_reads(local, write_buffer, read_buffer),
            "vectors": count_mixed_reads(remote, write_vector, read_vector),
            "small_read": count_mixed_reads(remote, write_buffer, read_middle),
            "synchronous": count_mixed_reads(remote, write_buffer, read_buffer, os.O_SYNC),
            "appends": count_mixed_records([cluster.get_path(node, "log") for node in (0, 1)]),
        }
    print(f"results with bytes of two writes: expected none, actual {counts}")
    return int(any(counts.values()))


if __name__ == "__main__":
    exit_with_verdict(main)
