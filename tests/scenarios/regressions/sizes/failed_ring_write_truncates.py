"""An io_uring write that fails with ENOSPC does not truncate the fsynced data of another node.

The cached size is outdated, since the daemon is paused until its eviction. --efault causes the
failure with an invalid buffer instead of a full volume.
"""

import contextlib
import ctypes
import select
import sys

from fault_cluster import MIB, ControlledCluster, exit_with_verdict, read_file, write_file
from io_uring import IORING_OP_WRITE, Ring

USES_INVALID_BUFFER = "--efault" in sys.argv


def main() -> int:
    expected, buffer = b"record\n" * 1000, ctypes.create_string_buffer(MIB)
    with ControlledCluster(2, "512M") as cluster:
        with open(cluster.get_path(0, "log"), "ab") as log:
            select.select([], [log], [])  # Otherwise io_uring waits for a POLL request.
            cluster.control_node(0, "pause")
            write_file(cluster.get_path(1, "log"), expected, "ab")
            with contextlib.suppress(OSError):
                while not USES_INVALID_BUFFER:
                    write_file(cluster.get_path(1, "filler"), b"x" * (MIB // 4), "ab")
            ring, address = Ring(), 4096 if USES_INVALID_BUFFER else ctypes.addressof(buffer)
            ring.submit_entry(IORING_OP_WRITE, 0, log.fileno(), 0, address, MIB, 0)
            cluster.control_node(0, "resume")
            result = ring.wait_for_result()
        actual = read_file(cluster.get_path(1, "log"))
    print(f"size after write result={result}: expected {len(expected)}, actual {len(actual)}")
    return 2 if result >= 0 else int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
