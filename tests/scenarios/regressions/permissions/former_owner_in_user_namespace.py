"""After a remote chown, the former owner cannot fchmod the file from a user namespace.

The job needs no privilege. A third user then reads the new owner's private data on another node.
--control omits the user namespace.
"""

import contextlib
import ctypes
import multiprocessing
import os
import subprocess
import sys
import time
from multiprocessing.synchronize import Barrier

from fault_cluster import (
    Cluster,
    exit_with_verdict,
    write_file,
)

IS_CONTROL = "--control" in sys.argv
FORMER_OWNER, NEW_OWNER, THIRD_USER, CLONE_NEWUSER = 61001, 61002, 61003, 0x10000000


def set_user(user_id: int) -> None:
    os.setgroups([])
    os.setgid(user_id)
    os.setuid(user_id)


def change_mode(path: str, barrier: Barrier) -> None:
    set_user(FORMER_OWNER)
    if not IS_CONTROL:
        assert ctypes.CDLL(None).unshare(CLONE_NEWUSER) == 0, "unshare(CLONE_NEWUSER) failed"
    descriptor = os.open(path, os.O_RDONLY)
    barrier.wait(20)
    barrier.wait(20)
    with contextlib.suppress(OSError):
        os.fchmod(descriptor, 0o666)


def run_test() -> int:
    with Cluster(2) as cluster:
        path, barrier = cluster.get_path(0, "file"), multiprocessing.Barrier(2)
        write_file(path, b"")
        os.chmod(path, 0o600)
        os.chown(path, FORMER_OWNER, FORMER_OWNER)
        job = multiprocessing.Process(
            target=change_mode, args=(cluster.get_path(1, "file"), barrier), daemon=True
        )
        job.start()
        barrier.wait(20)
        write_file(path, b"private")
        os.chown(path, NEW_OWNER, NEW_OWNER)
        time.sleep(3)
        barrier.wait(20)
        job.join(30)
        mode = os.stat(path).st_mode & 0o777
        output = subprocess.run(
            ["cat", path],
            user=THIRD_USER,
            group=THIRD_USER,
            extra_groups=[],
            capture_output=True,
            timeout=30,
        ).stdout
    print(f"expected mode 600 and no data for a third user, actual mode {mode:o} and {output}")
    return int(mode != 0o600 or output != b"")


if __name__ == "__main__":
    exit_with_verdict(run_test)
