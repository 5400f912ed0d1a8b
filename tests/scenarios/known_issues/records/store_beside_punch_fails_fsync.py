"""A punch of part of a mapped page fails no fsync if a process stores only to its other bytes.

With --control, the process only loads them.
"""

import ctypes
import sys

from fault_cluster import exit_with_verdict
from regressions.mapping.partial_punch_fails_fsync import main, repeat_load


def repeat_store(mapping: ctypes.Array) -> None:
    while True:
        mapping[-1] = b"x"


if __name__ == "__main__":
    exit_with_verdict(lambda: main(repeat_load if "--control" in sys.argv else repeat_store))
