"""Calls that race with the changes of other processes, for scenarios."""

import contextlib
import errno
import multiprocessing
import os
from collections import Counter
from collections.abc import Callable, Iterator

from fault_cluster import get_time

USER_ID, GROUP_ID = 4001, 5000


def switch_user() -> None:
    """GROUP_ID becomes a supplementary group."""
    os.setgroups([GROUP_ID])
    os.setgid(USER_ID)
    os.setuid(USER_ID)


@contextlib.contextmanager
def repeat_in_background(*calls: Callable[[], object]) -> Iterator[None]:
    """Repeats each of `calls` in a process of its own, and ignores their OSErrors."""

    def repeat_call(call: Callable[[], object]) -> None:
        while True:
            with contextlib.suppress(OSError):
                call()

    processes = [multiprocessing.Process(target=repeat_call, args=(call,)) for call in calls]
    try:
        for process in processes:
            process.start()
        yield
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.join()


def check_calls(call: Callable[[], object], error_code: int, is_unprivileged: bool = False) -> int:
    """Repeats `call` in a child process. Returns 1 if it has failed with `error_code`."""
    duration_s = 15
    connection, child_connection = multiprocessing.Pipe()

    def count_results() -> None:
        if is_unprivileged:
            switch_user()
        counts, deadline = Counter(), get_time() + duration_s
        while get_time() < deadline and not counts[errno.errorcode[error_code]]:
            try:
                call()
                counts["success"] += 1
            except OSError as error:
                counts[errno.errorcode[error.errno]] += 1
        child_connection.send(counts)

    process = multiprocessing.Process(target=count_results)
    process.start()
    child_connection.close()
    counts = connection.recv()
    process.join()
    print(f"results: expected no {errno.errorcode[error_code]}, actual {dict(counts)}")
    return int(counts[errno.errorcode[error_code]] > 0)
