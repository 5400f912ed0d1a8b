"""On a full volume, a hole of a file with a writable mapping cannot enter the page cache."""

import contextlib
import errno
import mmap
import multiprocessing
import os
import signal

from fault_cluster import KIB, MIB, Cluster, exit_with_verdict


def read_hole() -> tuple[int | None, int, bytes]:
    with Cluster(1, "64M") as cluster, open(cluster.get_path(0, "sparse"), "w+b") as file:
        file.truncate(MIB)
        with open(cluster.get_path(0, "filler"), "wb", buffering=0) as filler:
            for size in (MIB, 4 * KIB):
                with contextlib.suppress(OSError):
                    while True:
                        filler.write(bytes(size))
        with mmap.mmap(file.fileno(), MIB) as mapping, open("/dev/null", "wb") as output:
            loader = multiprocessing.Process(target=mapping.read_byte)
            loader.start()
            loader.join()
            error_code = 0
            try:
                os.sendfile(output.fileno(), file.fileno(), 0, MIB)
            except OSError as error:
                error_code = error.errno
            results = (loader.exitcode, error_code, os.pread(file.fileno(), 1, 0))
    return results


def main() -> int:
    results = read_hole()
    print(f"load, sendfile and read: expected SIGBUS, ENOSPC and a zero, actual {results}")
    return int(results != (-signal.SIGBUS, errno.ENOSPC, bytes(1)))


if __name__ == "__main__":
    exit_with_verdict(main)
