"""F_GETLK reports l_pid -1 for an open file description lock, as on tmpfs."""

import fcntl
import os
import struct

from fault_cluster import Cluster, exit_with_verdict

FLOCK = struct.Struct("hhqqi4x")


def get_holder_pid(path: str) -> int:
    request = FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    with open(path, "wb") as holder, open(path, "wb") as other:
        fcntl.fcntl(holder, fcntl.F_OFD_SETLK, request)
        return FLOCK.unpack(fcntl.fcntl(other, fcntl.F_GETLK, request))[-1]


def main() -> int:
    with Cluster(1) as cluster:
        expected = get_holder_pid(f"{cluster.directory}/local_file")
        actual = get_holder_pid(cluster.get_path(0, "file"))
    print(f"l_pid: {expected=} {actual=}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
