"""A flock ends with its last close, even if the file was prefetched.

Node 0 locks a file, calls posix_fadvise(POSIX_FADV_WILLNEED) and closes its only descriptor. A
non-blocking flock on node 1 then fails with EWOULDBLOCK. The control omits the prefetch.
"""

import fcntl
import os
import sys

from fault_cluster import MIB, Cluster, exit_with_verdict, write_file

ROUND_COUNT = 50


def count_refusals(is_control: bool) -> int:
    refusal_count = 0
    with Cluster(2) as cluster:
        for _ in range(ROUND_COUNT):
            write_file(cluster.get_path(1, "asset"), os.urandom(4 * MIB))
            with open(cluster.get_path(1, "asset"), "rb") as next_holder:
                with open(cluster.get_path(0, "asset"), "rb") as holder:
                    fcntl.flock(holder, fcntl.LOCK_SH)
                    if not is_control:
                        os.posix_fadvise(holder.fileno(), 0, 0, os.POSIX_FADV_WILLNEED)
                try:
                    fcntl.flock(next_holder, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    refusal_count += 1
    return refusal_count


def main() -> int:
    refusal_count = count_refusals("--control" in sys.argv)
    print(
        "refused locks after the holder's last close: expected=0 "
        f"actual={refusal_count} of {ROUND_COUNT}"
    )
    return int(refusal_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)
