"""fsync of a directory makes another node's returned changes in it durable.

Node 1 creates and unlinks a name while its disk path is paused for 2 s. Node 0 then calls fsync
on the directory, and node 1 is killed. --control calls fsync on node 1.
"""

import os
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, write_file


def check_options(options: tuple[str, ...]) -> int:
    with ControlledCluster(2, arguments=options) as cluster:
        os.mkdir(cluster.get_path(1, "job"))
        sync_node = 1 if "--control" in sys.argv else 0
        descriptor = os.open(cluster.get_path(sync_node, "job"), os.O_RDONLY)
        write_file(cluster.get_path(1, "job/running"), b"frame")
        time.sleep(1.5)
        cluster.inject_fault("pause-disk", "--duration", "2s", "--node", 1)
        # The log has at most 4 entries in flight, so the next changes are not sent to the disk.
        for mode in range(0o600, 0o605):
            os.chmod(cluster.get_path(1, "job/running"), mode)
            time.sleep(0.12)
        os.mknod(cluster.get_path(1, "job/done"))
        os.unlink(cluster.get_path(1, "job/running"))
        os.fsync(descriptor)
        os.close(descriptor)
        cluster.control_node(1, "kill")
        names = os.listdir(cluster.get_path(0, "job"))
    print(f"names after a successful fsync and a kill: expected=['done'] actual={names}")
    return int(names != ["done"])


if __name__ == "__main__":
    exit_with_verdict(lambda: max(map(check_options, ((), ("-o", "writeback")))))
