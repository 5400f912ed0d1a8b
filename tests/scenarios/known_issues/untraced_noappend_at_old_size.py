"""Shows that an untraced RWF_NOAPPEND write at an outdated cached size is appended instead.

Protocol 1.2 keeps that size outdated. Under 1.2, the write must overlap the other node's append.
--control runs the daemon in the PID namespace of the writer.
"""

import os

from fault_cluster import Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from regressions.sizes.untraced_noappend_appends import RWF_NOAPPEND, mount_node


def run_test() -> int:
    expected = b"header,NEW body"
    with Cluster(1, arguments=["--format", "1"]) as cluster, mount_node(cluster) as mountpoint:
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        with open(f"{mountpoint}/log", "ab", buffering=0) as file:
            offset = file.write(b"header,")
            write_file(cluster.get_path(0, "log"), b"old body", "ab")
            try:
                os.pwritev(file.fileno(), [b"NEW"], offset, RWF_NOAPPEND)
            except OSError:
                expected = b"header,old body"
        actual = read_file(cluster.get_path(0, "log"))
    print(f"content: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)
