"""A direct read into a shared mapping keeps its data across a crash of the daemon, or fsync fails.

The source is a second volume whose disk pauses. Meanwhile another node calls stat on the target,
which drops the pinned pages, and the daemon of the target crashes. --control omits the crash.
"""

import ctypes
import os
import sys
import time

from fault_cluster import (
    KIB,
    Cluster,
    ControlledCluster,
    exit_with_verdict,
    read_file,
    write_file,
)
from io_uring import IORING_OP_READ, Ring
from regressions.mapping.slow_ring_read_into_mapping_lost import IOSQE_ASYNC
from shared_mapping import map_file, unmap_file
from uncommitted_changes import get_error

DATA = b"x" * 16 * KIB
PAUSE_DURATION = 10


def main() -> int:
    with Cluster(1, arguments=["-o", "hard"]) as inputs, ControlledCluster(2) as outputs:
        write_file(inputs.get_path(0, "source"), DATA)
        inputs.control_node(0, "stop")  # Empties the cache.
        inputs.control_node(0, "start")
        write_file(outputs.get_path(0, "target"), bytes(len(DATA)))
        source = os.open(inputs.get_path(0, "source"), os.O_RDONLY | os.O_DIRECT)
        inputs.inject_fault("pause-disk", "--duration", f"{PAUSE_DURATION}s")
        target = os.open(outputs.get_path(0, "target"), os.O_RDWR)
        mapping, ring = map_file(target, len(DATA)), Ring()
        ring.submit_entry(
            IORING_OP_READ, IOSQE_ASYNC, source, 0, ctypes.addressof(mapping), len(DATA), 0
        )
        time.sleep(1)
        os.stat(outputs.get_path(1, "target"))
        time.sleep(1)  # The write-back no longer counts as unfinished.
        if "--control" not in sys.argv:
            outputs.control_node(0, "crash")
        assert ring.wait_for_result() == len(DATA), "the read was short"
        error_code = get_error(os.fsync, target)
        unmap_file(mapping)
        get_error(os.close, target)
        os.close(source)
        lost_size = 0 if error_code else read_file(outputs.get_path(1, "target")).count(0)
    print(f"bytes lost after an fsync with {error_code=}: expected=0 actual={lost_size}")
    return int(lost_size > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
