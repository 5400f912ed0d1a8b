"""A directory that another node rotates during a local rmdir or rename keeps its files.

Node 1 has work/log open, and repeats rmdir("work") or rename("next", "work"), which fail while work
has files. Node 0 rotates the directory by rename("work", "done") and mkdir("work"), or by
RENAME_EXCHANGE with an empty one. Node 1 then closes work/log, and must find done/frame. --control
starts the calls of node 1 after the rotation.
"""

import contextlib
import ctypes
import os
import sys
import threading
import time
from collections import Counter
from functools import partial

from fault_cluster import (
    Cluster,
    exit_with_verdict,
    get_time,
    read_file,
    write_file,
)

ROUND_COUNT, AT_FDCWD, RENAME_EXCHANGE = 80, -100, 2


def remove_when_empty(root: str, method: str) -> None:
    deadline = get_time() + 10
    while get_time() < deadline:
        with contextlib.suppress(OSError):
            return (
                os.rmdir(f"{root}/work")
                if method == "rmdir"
                else os.rename(f"{root}/next", f"{root}/work")
            )


def rotate_directory(root: str, method: str) -> None:
    if method == "rename+mkdir":
        os.rename(f"{root}/work", f"{root}/done")
        with contextlib.suppress(FileExistsError):
            os.mkdir(f"{root}/work")
    elif ctypes.CDLL(None).renameat2(
        AT_FDCWD, f"{root}/work".encode(), AT_FDCWD, f"{root}/done".encode(), RENAME_EXCHANGE
    ):
        raise RuntimeError("renameat2 with RENAME_EXCHANGE failed")


def main() -> int:
    methods = [
        (rotation, removal)
        for rotation in ("rename+mkdir", "exchange")
        for removal in ("rmdir", "rename")
    ]
    with Cluster(2) as cluster:
        for index in range(ROUND_COUNT):
            writer_root, reader_root = (
                cluster.get_path(0, str(index)),
                cluster.get_path(1, str(index)),
            )
            rotation, removal = methods[index % 4]
            for name in ["work", "next"] + ["done"] * (rotation == "exchange"):
                os.makedirs(f"{writer_root}/{name}")
            write_file(f"{writer_root}/work/frame", b"pixels")
            with open(f"{reader_root}/work/log", "wb"):
                remover = threading.Thread(target=remove_when_empty, args=(reader_root, removal))
                steps = [remover.start, partial(rotate_directory, writer_root, rotation)]
                for step in reversed(steps) if "--control" in sys.argv else steps:
                    step()
                    time.sleep(0.01)
                remover.join()
        time.sleep(10)  # Exceeds every cache timeout.
        failures = Counter()
        for index in range(ROUND_COUNT):
            directories = [cluster.get_path(node, f"{index}/done") for node in range(2)]
            if (
                not os.path.exists(f"{directories[1]}/frame")
                and read_file(f"{directories[0]}/frame") == b"pixels"
            ):
                if not failures:
                    print("listings of done on nodes 0 and 1:", *map(os.listdir, directories))
                failures["/".join(methods[index % 4])] += 1
    print(
        f"rounds of {ROUND_COUNT} with ENOENT for done/frame on node 1 after 10 s: expected=0 "
        f"actual={failures.total()} {dict(failures)}"
    )
    return int(bool(failures))


if __name__ == "__main__":
    exit_with_verdict(main)
