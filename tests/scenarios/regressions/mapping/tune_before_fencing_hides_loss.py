"""`tune -o nowriteback && sync MOUNTPOINT` fails if the node is evicted between the two commands.
The write itself may fail instead.
--control runs `tune` after the rejoin.
"""

import os
import subprocess
import sys
from pathlib import Path

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, run_rollfs, write_file
from uncommitted_changes import evict_node, start_call

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    with ControlledCluster(2) as cluster:
        mountpoint = cluster.get_path(1)
        cluster.wait_until_healthy()
        run_rollfs("tune", mountpoint, "-o", "writeback")
        os.mkdir(f"{mountpoint}/shots")
        for index in range(3):  # Later files need no disk read.
            write_file(f"{mountpoint}/shots/{index}", b"earlier")

        cluster.control_node(1, "disconnect-disk")
        write = start_call(Path(f"{mountpoint}/shots/frame").write_bytes, b"pixels")
        tune_arguments = ("tune", mountpoint, "-o", "nowriteback")
        status = 0 if IS_CONTROL else run_rollfs(*tune_arguments, check=False).returncode
        evict_node(cluster, 1)
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        if IS_CONTROL:
            status = run_rollfs(*tune_arguments, check=False).returncode

        status = status or subprocess.run(["sync", mountpoint], check=False).returncode
        status = write.exception() or status
        path = cluster.get_path(0, "shots/frame")
        content = read_file(path) if os.path.exists(path) else None
    print(f"expected b'pixels' or a failure, actual {content!r} and status {status}")
    return 0 if status or content == b"pixels" else 1


if __name__ == "__main__":
    exit_with_verdict(main)
