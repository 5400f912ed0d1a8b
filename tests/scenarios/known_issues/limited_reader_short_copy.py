"""Under protocol 1.1, sendfile sees a remote append on a node that was upgraded from 1.1.1.

The file is only open for reading there, by a process with a finite RLIMIT_FSIZE. --control omits
the limit.
"""

import os
import resource
import sys

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, run_rollfs, write_file

RECORD = b"record\n"


def main() -> int:
    with ControlledCluster(2) as cluster:

        def upgrade_node(binary: str) -> None:
            command = ("upgrade", "node", cluster.get_path(0), "--binary", binary)
            cluster.controller.apply(run_rollfs, command)

        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        upgrade_node(os.environ["ROLLFS_1_1_1_BINARY"])
        write_file(cluster.get_path(1, "log"), RECORD)
        if "--control" not in sys.argv:
            resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, resource.RLIM_INFINITY))
        with open(cluster.get_path(0, "log"), "rb", buffering=0) as log:
            upgrade_node(BINARY)
            log.read()
            write_file(cluster.get_path(1, "log"), RECORD, "ab")
            byte_count = os.sendfile(os.memfd_create("copy"), log.fileno(), 0, 100)
    print(f"sendfile: expected byte_count={2 * len(RECORD)}, actual {byte_count=}")
    return int(byte_count != 2 * len(RECORD))


if __name__ == "__main__":
    exit_with_verdict(main)
