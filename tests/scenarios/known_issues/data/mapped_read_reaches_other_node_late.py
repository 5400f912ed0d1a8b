"""Another node sees the data of a read into a shared mapping as soon as that read has returned.

The source is on a second volume, whose disk pauses. Meanwhile the other node calls stat on the
mapped file, which drops the pinned page. --control omits the stat.
"""

import mmap
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file

DATA, ROUND_COUNT = b"x" * mmap.PAGESIZE, 5


def is_read_visible(inputs: ControlledCluster, outputs: ControlledCluster, name: str) -> bool:
    write_file(inputs.get_path(1, name), DATA)
    write_file(outputs.get_path(0, name), bytes(len(DATA)))
    with (
        open(inputs.get_path(0, name), "rb") as source,
        open(outputs.get_path(0, name), "r+b") as target,
        mmap.mmap(target.fileno(), len(DATA)) as mapping,
        ThreadPoolExecutor(1) as pool,
    ):
        inputs.inject_fault("pause-disk", "--duration", "1500ms")
        read = pool.submit(os.preadv, source.fileno(), [mapping], 0)
        time.sleep(0.3)
        if "--control" not in sys.argv:
            os.stat(outputs.get_path(1, name))
        assert read.result() == len(DATA), "the read is short"
        return read_file(outputs.get_path(1, name)) == DATA


def main() -> int:
    with ControlledCluster(2) as inputs, ControlledCluster(2) as outputs:
        actual = [is_read_visible(inputs, outputs, f"file{index}") for index in range(ROUND_COUNT)]
    print(f"the other node has the data: expected=always {actual=}")
    return int(not all(actual))


if __name__ == "__main__":
    exit_with_verdict(main)
