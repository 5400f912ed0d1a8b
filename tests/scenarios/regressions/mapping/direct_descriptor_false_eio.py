"""An unused O_DIRECT descriptor of another filesystem fails no msync or rename of a mapped file.

One healthy node. The job never reads from that descriptor. --control opens it without O_DIRECT.
"""

import fcntl
import mmap
import os
import sys
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, write_file

DATA = b"x" * 8192


def publish_file(path: str, variant: str) -> None:
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), len(DATA)) as mapping:
        if variant.startswith("flock"):
            fcntl.flock(file, fcntl.LOCK_EX)
        mapping[:] = DATA
        if variant.startswith("fchmod"):
            os.fchmod(file.fileno(), 0o640)
        time.sleep(1)
        if variant.endswith("msync"):
            mapping.flush()
    os.rename(path, f"{path}.done")


def main() -> int:
    failure_count = 0
    with Cluster(1) as cluster:
        os.open(BINARY, os.O_RDONLY | (0 if "--control" in sys.argv else os.O_DIRECT))
        for variant in ("flock-msync", "flock-rename", "fchmod-msync", "fchmod-rename"):
            path = cluster.get_path(0, variant)
            write_file(path, bytes(len(DATA)))
            try:
                publish_file(path, variant)
            except OSError as error:
                failure_count += 1
                print(f"{variant}: {error.strerror}, is_intact={read_file(path) == DATA}")
    print(f"failed jobs: expected=0 actual={failure_count}")
    return int(failure_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
