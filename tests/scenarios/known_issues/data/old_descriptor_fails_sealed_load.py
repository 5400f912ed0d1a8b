"""A mapping loads a sealed file on a node that has an O_RDWR descriptor from before its rejoin.

--control opens that descriptor with O_RDONLY.
"""

import ctypes
import multiprocessing
import os
import sys

from fault_cluster import exit_with_verdict
from regressions.mapping.old_descriptor_fails_sealed_sendfile import main
from shared_mapping import map_read_only


def load_page(path: str) -> int | None:
    """Returns the exit code of a process that loads the first byte of `path`."""
    loader = multiprocessing.Process(target=lambda: ctypes.string_at(map_read_only(path, 1), 1))
    loader.start()
    loader.join()
    assert loader.exitcode != 1, "the loader has failed before its load"
    return loader.exitcode


if __name__ == "__main__":
    open_flags = os.O_RDONLY if "--control" in sys.argv else os.O_RDWR
    exit_with_verdict(lambda: main(load_page, open_flags))
