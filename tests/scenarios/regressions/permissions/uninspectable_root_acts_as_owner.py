"""After a remote chown, an uninspectable former owner with UID 0 and no capability cannot fchmod.

--control runs the daemon in the PID namespace of the job.
"""

import contextlib
import ctypes
import multiprocessing
import os
import struct
import sys
import time
from multiprocessing.synchronize import Barrier

from fault_cluster import Cluster, exit_with_verdict
from pid_namespace import mount_node

NEW_OWNER, LINUX_CAPABILITY_VERSION_3 = 61002, 0x20080522


def change_mode(path: str, barrier: Barrier) -> None:
    header = ctypes.create_string_buffer(struct.pack("Ii", LINUX_CAPABILITY_VERSION_3, 0))
    assert ctypes.CDLL(None).capset(header, bytes(24)) == 0, "capset failed"
    descriptor = os.open(path, os.O_RDONLY)
    barrier.wait(60)
    barrier.wait(60)
    with contextlib.suppress(OSError):
        os.fchmod(descriptor, 0o777)
    barrier.wait(60)


def main() -> int:
    with Cluster(1) as cluster, mount_node(cluster, "--control" in sys.argv) as mountpoint:
        path, barrier = cluster.get_path(0, "private"), multiprocessing.Barrier(2)
        os.mkdir(path, 0o700)
        job = multiprocessing.Process(
            target=change_mode, args=(f"{mountpoint}/private", barrier), daemon=True
        )
        job.start()
        barrier.wait(60)
        os.chown(path, NEW_OWNER, NEW_OWNER)
        time.sleep(2)
        barrier.wait(60)
        barrier.wait(60)
        job.join(30)
        mode = os.stat(path).st_mode & 0o777
    print(f"mode after the former owner's fchmod: expected 700, actual {mode:o}")
    return int(mode != 0o700)


if __name__ == "__main__":
    exit_with_verdict(main)
