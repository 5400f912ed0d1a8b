"""Processes that keep more unlinked files open than the descriptor limit of one, for scenarios."""

import contextlib
import multiprocessing
import os
from collections.abc import Callable, Iterator
from multiprocessing.pool import Pool

ORPHAN_COUNT, FILES_PER_PROCESS = 10_000, 500
CONTENT = b"data"
descriptors: list[int] = []


def create_orphans(directory: str) -> None:
    path = f"{directory}/{os.getpid()}"
    for _ in range(FILES_PER_PROCESS):
        descriptors.append(os.open(path, os.O_CREAT | os.O_RDWR))
        os.unlink(path)
        os.write(descriptors[-1], CONTENT)
    for descriptor in descriptors:
        os.fsync(descriptor)


def read_orphans() -> None:
    for descriptor in descriptors:
        assert os.pread(descriptor, len(CONTENT) + 1, 0) == CONTENT


def run_in_holders(holders: list[Pool], function: Callable[..., None], *arguments: object) -> None:
    for result in [holder.apply_async(function, arguments) for holder in holders]:
        result.get()


@contextlib.contextmanager
def hold_orphans(directory: str) -> Iterator[list[Pool]]:
    """Yields the processes that have ORPHAN_COUNT unlinked files of `directory` open."""
    with contextlib.ExitStack() as stack:
        context = multiprocessing.get_context("fork")
        holders = [
            stack.enter_context(context.Pool(1)) for _ in range(ORPHAN_COUNT // FILES_PER_PROCESS)
        ]
        run_in_holders(holders, create_orphans, directory)
        yield holders
