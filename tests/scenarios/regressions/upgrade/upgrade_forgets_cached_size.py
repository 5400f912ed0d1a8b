"""After a live upgrade, the daemon treats the kernel's cached size of each open file as unknown.

Node 0 has two files open with O_APPEND and is upgraded live under protocol 1.2.
1. Node 1 truncates the first, as a log rotation does. Node 0 never lowers its cached size, so the
   position after each later append is wrong until something refreshes the attributes.
2. A write with RWF_NOAPPEND to offset 0 of the second is appended instead (Linux 6.9 or newer).
--control omits the live upgrade.
"""

import errno
import os
import sys

from fault_cluster import BINARY, Cluster, exit_with_verdict, read_file, run_rollfs

RWF_NOAPPEND = 0x20
EXPECTED = (10, 20, b"HHxxxxxxxx")


def run_test() -> int:
    with (
        Cluster(2) as cluster,
        open(cluster.get_path(0, "log"), "ab", buffering=0) as log,
        open(cluster.get_path(0, "archive"), "ab", buffering=0) as archive,
    ):
        log.write(b"x" * 10000)
        archive.write(b"x" * 10)
        if "--control" not in sys.argv:
            run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
        os.truncate(cluster.get_path(1, "log"), 0)
        positions = []
        for _ in range(2):
            log.write(b"y" * 10)
            positions.append(os.lseek(log.fileno(), 0, os.SEEK_CUR))
        try:
            os.pwritev(archive.fileno(), [b"HH"], 0, RWF_NOAPPEND)
            os.fsync(archive.fileno())
            content = read_file(cluster.get_path(1, "archive"))
        except OSError as error:
            if error.errno != errno.EOPNOTSUPP:
                raise
            content = EXPECTED[2]  # The kernel lacks RWF_NOAPPEND.
    actual = (*positions, content)
    print(f"(first position, second position, archive): expected {EXPECTED}, actual {actual}")
    return int(actual != EXPECTED)


if __name__ == "__main__":
    exit_with_verdict(run_test)
