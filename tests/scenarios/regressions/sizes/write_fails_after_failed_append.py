"""After a large append has returned EIO and the node has rejoined, the next write succeeds.

Node 1 loses the disk until the appends time out, and rejoins.
"""

import errno
import mmap
import os
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import MIB, ControlledCluster, exit_with_verdict

BUFFER = memoryview(mmap.mmap(-1, 3 * MIB))
# The size of the previous append, and whether an fsync follows it.
CASES = {
    "first": (0, False),
    "after_small": (100, False),
    "after_large": (MIB + MIB // 2, False),
    "after_fsync": (2 * MIB, True),
    "after_full_request": (2 * MIB, False),
}
BARRIER = threading.Barrier(len(CASES) + 1, timeout=150)
Writer = Callable[[int, memoryview], bool]  # Returns False for a short write.


def write_buffer(descriptor: int, data: memoryview) -> bool:
    return os.write(descriptor, data) == len(data)


def try_append(write: Writer, descriptor: int, size: int) -> int | None:
    try:
        assert write(descriptor, BUFFER[:size]), "the write was short"
    except OSError as error:
        return error.errno
    return 0


def run_case(
    write: Writer, path: str, previous_size: int, is_synchronized: bool
) -> list[int | None]:
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    assert try_append(write, descriptor, previous_size) == 0, "the first append failed"
    if is_synchronized:
        os.fsync(descriptor)
    BARRIER.wait()
    BARRIER.wait()
    error_codes = [try_append(write, descriptor, len(BUFFER))]
    BARRIER.wait()
    BARRIER.wait()
    error_codes += [try_append(write, descriptor, 1), try_append(write, descriptor, 1)]
    os.close(descriptor)
    return error_codes


def run_cases(write: Writer) -> dict[str, list[int | None]]:
    with ControlledCluster(3) as cluster, ThreadPoolExecutor(len(CASES)) as executor:
        futures = {
            case: executor.submit(run_case, write, cluster.get_path(1, case), *arguments)
            for case, arguments in CASES.items()
        }
        BARRIER.wait()
        cluster.control_node(1, "disconnect-disk")
        BARRIER.wait()
        BARRIER.wait()
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        BARRIER.wait()
        actual = {case: future.result() for case, future in futures.items()}
    return actual


def main(write: Writer = write_buffer) -> int:
    actual = run_cases(write)
    expected = {case: [errno.EIO, 0, 0] for case in CASES}
    print(f"error codes: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
