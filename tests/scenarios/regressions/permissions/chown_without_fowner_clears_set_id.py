"""CAP_CHOWN without CAP_FOWNER changes the owner of a plain file, but not of a set-ID file."""

import ctypes
import multiprocessing
import os

from fault_cluster import Cluster, exit_with_verdict

CAPABILITY_VERSION_3, CAP_FOWNER = 0x20080522, 3
EXPECTED = {"755": True, "4755": False, "2755": False}


def try_chown(path: str) -> bool:
    header, sets = (ctypes.c_uint32 * 2)(CAPABILITY_VERSION_3, 0), (ctypes.c_uint32 * 6)()
    libc = ctypes.CDLL(None)
    assert libc.capget(header, sets) == 0
    sets[0] &= ~(1 << CAP_FOWNER)
    assert libc.capset(header, sets) == 0
    try:
        os.chown(path, 1002, -1)
    except PermissionError:
        return False
    return True


def main() -> int:
    actual = {}
    with Cluster(1) as cluster, multiprocessing.get_context("fork").Pool(1) as pool:
        for mode in EXPECTED:
            path = cluster.get_path(0, mode)
            os.mknod(path)
            os.chown(path, 1001, 1001)
            os.chmod(path, int(mode, 8))
            actual[mode] = pool.apply(try_chown, (path,))
    print(f"success of chown by mode: expected {EXPECTED}, actual {actual}")
    return int(actual != EXPECTED)


if __name__ == "__main__":
    exit_with_verdict(main)
