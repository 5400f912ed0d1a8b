"""After an append of many short iovec segments has returned EIO, the next write succeeds."""

import os

from fault_cluster import exit_with_verdict
from regressions.sizes.write_fails_after_failed_append import main


def write_segments(descriptor: int, data: memoryview) -> bool:
    """Fills exactly one request, whatever the size of `data`."""
    return os.writev(descriptor, [data[:1]] * 256) == min(len(data), 1) * 256


if __name__ == "__main__":
    exit_with_verdict(lambda: main(write_segments))
