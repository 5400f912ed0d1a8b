"""A slow io_uring read from another volume into a shared mapping keeps its data, or fsync fails.

The source is a second volume whose disk pauses for 30 s. Meanwhile another node calls stat on the
target, and the target's node writes back 128 MiB of another mapping. --control omits that.
"""

import ctypes
import os
import subprocess
import sys
import time

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict, read_file, write_file
from io_uring import IORING_OP_READ, Ring
from shared_mapping import map_file, unmap_file

DATA = b"x" * 16 * KIB
PAUSE_DURATION = 30
IOSQE_ASYNC = 16
JOB_SOURCE = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[:] = b"y" * len(mapping)
mapping.flush()
"""


def main() -> int:
    with Cluster(1, arguments=["-o", "hard"]) as inputs, Cluster(2) as outputs:
        write_file(inputs.get_path(0, "source"), DATA)
        inputs.control_node(0, "stop")  # Empties the cache.
        inputs.control_node(0, "start")
        write_file(outputs.get_path(0, "target"), bytes(len(DATA)))
        write_file(outputs.get_path(0, "other"), bytes(128 * MIB))
        source = os.open(inputs.get_path(0, "source"), os.O_RDONLY | os.O_DIRECT)
        target = os.open(outputs.get_path(0, "target"), os.O_RDWR)
        inputs.inject_fault("pause-disk", "--duration", f"{PAUSE_DURATION}s")
        mapping, ring = map_file(target, len(DATA)), Ring()
        ring.submit_entry(
            IORING_OP_READ, IOSQE_ASYNC, source, 0, ctypes.addressof(mapping), len(DATA), 0
        )
        time.sleep(1)
        os.stat(outputs.get_path(1, "target"))
        time.sleep(7)
        if "--control" not in sys.argv:
            subprocess.run(
                [sys.executable, "-c", JOB_SOURCE, outputs.get_path(0, "other")], check=True
            )
        assert ring.wait_for_result() == len(DATA), "the read was short"
        os.close(source)
        try:
            os.fsync(target)
        except OSError as error:
            print(f"the loss is reported: {error}")
            return 0
        finally:
            unmap_file(mapping)
            os.close(target)
        lost_size = read_file(outputs.get_path(1, "target")).count(0)
    print(f"bytes lost after the read and fsync succeeded: expected=0 actual={lost_size}")
    return int(lost_size > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
