"""No read sees part of a write of 1,024 short iovec segments, which takes four requests."""

import os

from fault_cluster import Cluster, exit_with_verdict
from regressions.sizes.large_write_is_not_atomic import count_mixed_reads

SEGMENT_COUNT, SEGMENT_SIZE = 1024, 16


def write_segments(descriptor: int, data: bytes) -> None:
    os.pwritev(descriptor, [data[:SEGMENT_SIZE]] * SEGMENT_COUNT, 0)


def read_segments(descriptor: int) -> bytes:
    return os.pread(descriptor, SEGMENT_COUNT * SEGMENT_SIZE, 0)


def main() -> int:
    with Cluster(2) as cluster:
        paths = [cluster.get_path(node, "table") for node in (0, 1)]
        actual = count_mixed_reads(paths, write_segments, read_segments)
    print(f"reads with bytes of two writes: expected=0 {actual=}")
    return int(actual > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
