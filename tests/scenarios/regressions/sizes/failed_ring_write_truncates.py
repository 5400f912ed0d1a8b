"""An io_uring write that fails with ENOSPC does not truncate the fsynced data of another node.

Under protocol 1.2, which keeps the cached size outdated, and without O_DIRECT. --control uses
pwrite. --efault causes the failure with an invalid buffer instead of a full volume.
"""

import contextlib
import ctypes
import sys

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from io_uring import IORING_OP_WRITE, Ring, libc

IS_CONTROL, USES_INVALID_BUFFER = "--control" in sys.argv, "--efault" in sys.argv


def main() -> int:
    expected, buffer = b"record\n" * 1000, ctypes.create_string_buffer(MIB)
    with Cluster(2, "512M", arguments=["--format", "1"]) as cluster:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        with open(cluster.get_path(0, "log"), "ab") as log:
            write_file(cluster.get_path(1, "log"), expected, "ab")
            with contextlib.suppress(OSError):
                while not USES_INVALID_BUFFER:
                    write_file(cluster.get_path(0, "filler"), b"x" * (MIB // 4), "ab")
            if IS_CONTROL:
                result = libc.pwrite(log.fileno(), buffer, MIB, ctypes.c_long(0))
            else:
                ring, address = Ring(), 4096 if USES_INVALID_BUFFER else ctypes.addressof(buffer)
                ring.submit_entry(IORING_OP_WRITE, 0, log.fileno(), 0, address, MIB, 0)
                result = ring.wait_for_result()
        actual = read_file(cluster.get_path(1, "log"))
    print(f"size after write result={result}: expected {len(expected)}, actual {len(actual)}")
    return 2 if result >= 0 else int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
