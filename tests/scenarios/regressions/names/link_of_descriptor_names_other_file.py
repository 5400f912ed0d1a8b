"""linkat of a descriptor never links another file.

Node 1 keeps replacing and removing a name. After a failed link of it, node 0 opens it and links
the descriptor to the same target. --control uses another target for the descriptor.
"""

import contextlib
import ctypes
import itertools
import multiprocessing
import os
import sys

from fault_cluster import Cluster, exit_with_verdict, get_time

AT_FDCWD, AT_EMPTY_PATH, DURATION_S = -100, 0x1000, 20


def replace_repeatedly(path: str) -> None:
    for index in itertools.count():
        os.mknod(f"{path}.tmp")
        os.rename(f"{path}.tmp", path)
        if index % 2:
            os.unlink(path)


def main() -> int:
    mismatches, libc = [], ctypes.CDLL(None)
    with Cluster(2) as cluster:
        source, deadline = cluster.get_path(0, "latest"), get_time() + DURATION_S
        writer = multiprocessing.Process(
            target=replace_repeatedly, args=(cluster.get_path(1, "latest"),), daemon=True
        )
        writer.start()
        for index in itertools.takewhile(lambda _: get_time() < deadline, itertools.count()):
            target = cluster.get_path(0, f"link{index}")
            with contextlib.suppress(FileNotFoundError):
                os.link(source, target)
                continue
            target += ".other" if "--control" in sys.argv else ""
            with contextlib.suppress(FileNotFoundError), open(source, "rb") as file:
                if libc.linkat(file.fileno(), b"", AT_FDCWD, target.encode(), AT_EMPTY_PATH) == 0:
                    numbers = (os.fstat(file.fileno()).st_ino, os.stat(target).st_ino)
                    mismatches += [numbers] if numbers[0] != numbers[1] else []
        assert writer.is_alive(), f"the writer ended with exitcode={writer.exitcode}"
        writer.kill()
        writer.join()
    print(f"links to another file: expected 0, actual {len(mismatches)} {mismatches[:2]}")
    return int(bool(mismatches))


if __name__ == "__main__":
    exit_with_verdict(main)
