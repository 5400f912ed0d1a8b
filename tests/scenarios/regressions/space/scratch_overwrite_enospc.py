"""On a full volume, an overwrite inside the data of an unlinked open file succeeds.

A scratch file (create, unlink, write 1 MiB) is open while another node fills the volume. A pwrite
of 4 KiB into the middle of its existing data must succeed (SPC-3, ORP-1). The control omits the
unlink.
"""

import errno
import os
import sys

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict

IS_CONTROL = "--control" in sys.argv
OFFSETS = [512 * KIB, 256 * KIB, 8 * KIB]


def fill_volume(path: str) -> None:
    with open(path, "wb", buffering=0) as file:
        for size in (MIB, 64 * KIB, 4 * KIB):
            try:
                while True:
                    file.write(b"f" * size)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise


def run_test() -> int:
    with Cluster(2, "128M") as cluster:
        with open(cluster.get_path(0, "scratch"), "w+b", buffering=0) as scratch:
            if not IS_CONTROL:
                os.unlink(scratch.name)
            scratch.write(b"a" * MIB)
            fill_volume(cluster.get_path(1, "filler"))
            results = []
            for offset in OFFSETS:
                try:
                    os.pwrite(scratch.fileno(), b"b" * 4 * KIB, offset)
                    is_stored = os.pread(scratch.fileno(), 4 * KIB, offset) == b"b" * 4 * KIB
                    results.append("ok" if is_stored else "wrong data")
                except OSError as error:
                    results.append(errno.errorcode[error.errno])
    expected = ["ok"] * len(OFFSETS)
    print(f"overwrites at offsets {OFFSETS}: expected {expected}, actual {results}")
    return 0 if results == expected else 1


if __name__ == "__main__":
    exit_with_verdict(run_test)
