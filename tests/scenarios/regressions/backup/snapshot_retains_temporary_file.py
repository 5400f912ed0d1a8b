"""A snapshot retains no block of a file that had no name at its creation.

A job opens a file with O_TMPFILE, and a snapshot is created. The job then writes FILE_SIZE bytes
and links the file, which is later removed. --control opens the file after the snapshot.
"""

import ctypes
import json
import os
import sys
import time

from fault_cluster import MIB, Cluster, exit_with_verdict, run_rollfs

FILE_SIZE, MAX_METADATA_SIZE = 64 * MIB, MIB
AT_FDCWD, AT_SYMLINK_FOLLOW = -100, 0x400


def main() -> int:
    is_control = "--control" in sys.argv
    with Cluster(1) as cluster:
        mountpoint, path = cluster.get_path(0), cluster.get_path(0, "cache")
        if is_control:
            run_rollfs("snapshot", "create", mountpoint, "monday")
        descriptor = os.open(mountpoint, os.O_TMPFILE | os.O_WRONLY)
        if not is_control:
            run_rollfs("snapshot", "create", mountpoint, "monday")
        for _ in range(FILE_SIZE // MIB):
            os.write(descriptor, bytes(MIB))
        source = f"/proc/self/fd/{descriptor}".encode()
        if ctypes.CDLL(None).linkat(AT_FDCWD, source, AT_FDCWD, path.encode(), AT_SYMLINK_FOLLOW):
            return 2
        os.close(descriptor)
        os.unlink(path)
        time.sleep(8)
        print(f"files of the snapshot: {os.listdir(f'{mountpoint}/.snapshots/monday')}")
        listing = json.loads(run_rollfs("snapshot", "list", mountpoint, "--json").stdout)
    actual = listing["retained_bytes"]
    print(f"retained_bytes: expected at most {MAX_METADATA_SIZE}, actual={actual}")
    return int(actual > MAX_METADATA_SIZE)


if __name__ == "__main__":
    exit_with_verdict(main)
