"""On a full volume, sendfile copies a sparse file that no process maps.

A process has the file open with O_RDWR and never maps it. A second, read-only descriptor copies it
to memory with sendfile, as shutil.copyfile does. The control does not fill the volume.
"""

import errno
import os
import sys

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict

IS_CONTROL = "--control" in sys.argv
FILE_SIZE = MIB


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
        path = cluster.get_path(0, "sparse")
        with open(path, "w+b", buffering=0) as writer, open(path, "rb") as reader:
            writer.write(b"header")
            writer.truncate(FILE_SIZE)
            if not IS_CONTROL:
                fill_volume(cluster.get_path(1, "filler"))
            target, copied_size, error_name = os.memfd_create("target"), 0, "no error"
            try:
                while size := os.sendfile(target, reader.fileno(), copied_size, FILE_SIZE):
                    copied_size += size
            except OSError as error:
                error_name = errno.errorcode[error.errno]
    print(f"sendfile: expected {FILE_SIZE} bytes, actual {copied_size} bytes and {error_name}")
    return 0 if copied_size == FILE_SIZE else 1


if __name__ == "__main__":
    exit_with_verdict(run_test)
