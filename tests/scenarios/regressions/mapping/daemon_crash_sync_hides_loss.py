"""`tune -o nowriteback && sync MOUNTPOINT` fails after a daemon crash has lost writeback data.
The write itself may fail instead.
--control restores the disk path without the crash.
"""

import os
import subprocess
import sys
from pathlib import Path

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, run_rollfs, write_file
from uncommitted_changes import start_call

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    with ControlledCluster(2) as cluster:
        mountpoint = cluster.get_path(1)
        run_rollfs("tune", mountpoint, "-o", "writeback")
        os.mkdir(f"{mountpoint}/shots")
        for index in range(3):  # Later files need no disk read.
            write_file(f"{mountpoint}/shots/{index}", b"earlier")
        subprocess.run(["sync", mountpoint], check=True)  # Confirms the mkdir.

        cluster.control_node(1, "disconnect-disk")
        write = start_call(Path(f"{mountpoint}/shots/frame").write_bytes, b"pixels")
        if not IS_CONTROL:
            cluster.control_node(1, "crash")
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()

        status = (
            run_rollfs("tune", mountpoint, "-o", "nowriteback", check=False).returncode
            or subprocess.run(["sync", mountpoint], check=False).returncode
        )
        status = write.exception() or status
        path = cluster.get_path(0, "shots/frame")
        content = read_file(path) if os.path.exists(path) else None
    print(f"expected b'pixels' or a failure, actual {content!r} and status {status}")
    return 0 if status or content == b"pixels" else 1


if __name__ == "__main__":
    exit_with_verdict(main)
