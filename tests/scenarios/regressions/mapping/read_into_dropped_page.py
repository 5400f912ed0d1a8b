"""An uninspectable read into a page that is dropped during the read is merged, or makes fsync fail.

Each case runs while its read waits for the paused disk of a second volume. Files whose dropped
pages get no data must keep their content and report no error.
"""

import contextlib
import ctypes
import errno
import mmap
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import ControlledCluster, exit_with_verdict, get_time, read_file, write_file
from pid_namespace import mount_node
from shared_mapping import map_file, unmap_file

SIZE = 4 * mmap.PAGESIZE
OLD_DATA, READ_DATA = b"o" * SIZE, b"r" * (2 * mmap.PAGESIZE + 100)
MERGED_DATA = READ_DATA + OLD_DATA[len(READ_DATA) :]


class MappedFile:
    def __init__(self, path: str, remote_path: str, inputs: ControlledCluster) -> None:
        write_file(path, OLD_DATA)
        self.path, self.remote_path, self.inputs = path, remote_path, inputs
        self.descriptor = os.open(path, os.O_RDWR)
        self.mapping = mmap.mmap(self.descriptor, SIZE)

    @contextlib.contextmanager
    def run_read(self, buffer: ctypes.Array | None = None) -> Iterator[None]:
        """The body runs after another node has dropped the pinned pages, and before they change."""
        name = os.path.basename(self.path)
        write_file(self.inputs.get_path(1, name), READ_DATA)
        with open(self.inputs.get_path(0, name), "rb") as source, ThreadPoolExecutor() as pool:
            self.inputs.inject_fault("pause-disk", "--duration", "25s")
            read = pool.submit(os.preadv, source.fileno(), [buffer or self.mapping], 0)
            time.sleep(1)
            os.stat(self.remote_path)
            yield
            assert not read.done(), "the read has ended during the pause of its disk"
            self.inputs.inject_fault("heal")
            assert read.result() == len(READ_DATA), f"short read of size={read.result()}"

    def write_remotely(self, offset: int, data: bytes) -> None:
        with open(self.remote_path, "r+b") as file:
            os.pwrite(file.fileno(), data, offset)

    def get_fsync_error(self) -> int:
        try:
            os.fsync(self.descriptor)
        except OSError as error:
            return error.errno
        return 0

    def has_content(self, expected: bytes) -> bool:
        return self.get_fsync_error() == 0 and read_file(self.remote_path) == expected

    def close(self) -> None:
        if not self.mapping.closed:
            self.mapping.close()
            os.close(self.descriptor)


def check_load_after_read(file: MappedFile) -> bool:
    with file.run_read():
        pass
    return file.mapping[:] == MERGED_DATA and file.has_content(MERGED_DATA)


def check_remote_read_after_close(file: MappedFile) -> bool:
    with file.run_read():
        pass
    file.close()
    return read_file(file.remote_path) == MERGED_DATA


def wait_for_merge(file: MappedFile) -> bool:
    deadline = get_time() + 20
    while read_file(file.remote_path) != MERGED_DATA and get_time() < deadline:
        time.sleep(0.05)
    return read_file(file.remote_path) == MERGED_DATA


def check_merge_without_a_call(file: MappedFile) -> bool:
    with file.run_read():
        pass
    return wait_for_merge(file)


def check_merge_after_last_munmap(file: MappedFile) -> bool:
    buffer = map_file(file.descriptor, SIZE)
    file.close()
    with file.run_read(buffer):
        pass
    unmap_file(buffer)
    return wait_for_merge(file)


def check_remote_write_beside_buffer(file: MappedFile) -> bool:
    with file.run_read():
        file.write_remotely(len(READ_DATA), b"w")
    return file.has_content(READ_DATA + b"w" + OLD_DATA[len(READ_DATA) + 1 :])


def check_remote_write_into_buffer(file: MappedFile) -> bool:
    with file.run_read():
        file.write_remotely(0, b"w")
    return file.get_fsync_error() == errno.EIO and read_file(file.remote_path)[:1] == b"w"


def check_remote_shrink(file: MappedFile) -> bool:
    with file.run_read():
        os.truncate(file.remote_path, 10)
    return file.has_content(READ_DATA[:10])


def check_store_during_read(file: MappedFile) -> bool:
    with file.run_read():
        file.mapping[len(READ_DATA)] = ord("s")
    is_reported = file.get_fsync_error() == errno.EIO
    return is_reported and read_file(file.remote_path)[len(READ_DATA)] == ord("s")


def check_unrelated_read(file: MappedFile) -> bool:
    file.mapping[:] = MERGED_DATA
    os.stat(file.remote_path)
    write_file(f"{file.path}.other", b"text")
    read_file(f"{file.path}.other")
    os.link(file.path, f"{file.path}.link")
    return file.has_content(MERGED_DATA)


def check_zeroing_by_truncation(file: MappedFile) -> bool:
    file.mapping[:] = MERGED_DATA
    file.mapping.flush()
    file.mapping[:1] = MERGED_DATA[:1]
    os.ftruncate(file.descriptor, mmap.PAGESIZE + 10)
    file.write_remotely(0, MERGED_DATA)
    return file.has_content(MERGED_DATA)


CASES: list[Callable[[MappedFile], bool]] = [
    check_load_after_read,
    check_remote_read_after_close,
    check_merge_without_a_call,
    check_merge_after_last_munmap,
    check_remote_write_beside_buffer,
    check_remote_write_into_buffer,
    check_remote_shrink,
    check_store_during_read,
    check_unrelated_read,
    check_zeroing_by_truncation,
]


def main() -> int:
    failed_cases = []
    with (
        ControlledCluster(2) as inputs,
        ControlledCluster(1) as cluster,
        mount_node(cluster, is_traced=False) as mountpoint,
    ):
        for case in CASES:
            name = case.__name__
            failed_cases.append(name)
            file = MappedFile(f"{mountpoint}/{name}", cluster.get_path(0, name), inputs)
            with contextlib.suppress(OSError), contextlib.closing(file):
                if case(file):
                    failed_cases.pop()
    print(f"failed cases: expected none, actual {failed_cases}")
    return int(bool(failed_cases))


if __name__ == "__main__":
    exit_with_verdict(main)
