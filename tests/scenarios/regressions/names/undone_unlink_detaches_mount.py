"""After a rejoin has undone an unlink, a bind mount on the live file stays attached.

That detaches a bind mount which is made after the rejoin. --control omits the unlink.
"""

import os
import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict, read_file, write_file
from uncommitted_changes import start_call

OUTAGE_DURATION = 22  # Exceeds the 15 s after which a node without its disk is evicted.
OBSERVATION_DURATION = 10  # Exceeds two checks of OrphanMonitor.


def main() -> int:
    with ControlledCluster(3, arguments=("-o", "writeback")) as cluster:
        path, private_path = cluster.get_path(1, "config"), f"{cluster.directory}/private"
        write_file(path, b"shared")
        write_file(private_path, b"private")
        time.sleep(1)
        descriptor = os.open(path, os.O_PATH)
        cluster.control_node(1, "disconnect-disk")
        call = start_call(os.stat if "--control" in sys.argv else os.unlink, path)
        time.sleep(OUTAGE_DURATION)
        cluster.control_node(1, "reconnect-disk")
        cluster.wait_until_healthy()
        call.exception()
        if not os.path.exists(path):  # The call was repeated after the rejoin.
            write_file(path, b"shared")
        subprocess.run(["mount", "--bind", private_path, path], check=True)
        os.close(descriptor)
        time.sleep(OBSERVATION_DURATION)
        write_file(path, b"private, second version")
        content = read_file(cluster.get_path(0, "config"))
        is_mounted = subprocess.run(["umount", path]).returncode == 0
    print(f"{is_mounted=}, content of the covered file: expected b'shared', actual {content}")
    return int(not is_mounted or content != b"shared")


if __name__ == "__main__":
    exit_with_verdict(main)
