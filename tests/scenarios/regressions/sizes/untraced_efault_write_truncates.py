"""An untraced io_uring write that fails with EFAULT keeps the fsynced data of another node.

Under protocol 1.2, which keeps the cached size outdated. --control runs the daemon in the PID
namespace of the writer.
"""

import errno
import sys

from fault_cluster import MIB, Cluster, exit_with_verdict, read_file, run_rollfs, write_file
from io_uring import IORING_OP_WRITE, Ring
from pid_namespace import mount_node

INVALID_ADDRESS = 4096


def main() -> int:
    expected = b"record\n" * 1000
    with (
        Cluster(1, arguments=["--format", "1"]) as cluster,
        mount_node(cluster, "--control" in sys.argv) as mountpoint,
    ):
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        with open(f"{mountpoint}/log", "ab") as log:
            write_file(cluster.get_path(0, "log"), expected, "ab")
            ring = Ring()
            ring.submit_entry(IORING_OP_WRITE, 0, log.fileno(), 0, INVALID_ADDRESS, MIB, 0)
            result = ring.wait_for_result()
        actual = read_file(cluster.get_path(0, "log"))
    print(f"size after write result={result}: expected {len(expected)}, actual {len(actual)}")
    return 2 if result != -errno.EFAULT else int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)
