"""An open, unlinked file survives its daemon's restart, also if the adopter is upgraded meanwhile.

--control leaves the adopter running.
"""

import errno
import os
import signal
import sys
import time

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, run_rollfs
from node_log import wait_for_log_line


def restart_adopter(cluster: ControlledCluster, adopter_process_id: int, method: str) -> None:
    if method == "unmount":
        os.kill(adopter_process_id, signal.SIGTERM)
    elif method == "crash":
        cluster.control_node(0, "crash")
        wait_for_log_line(cluster, 0, b"has rejoined")
    else:
        arguments = ("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
        cluster.controller.apply(run_rollfs, arguments)


def main(method: str = "upgrade") -> int:
    with ControlledCluster(2) as cluster:
        adopter_process_id, process_id = (node["pid"] for node in cluster.wait_until_healthy())
        descriptor = os.open(cluster.get_path(1, "scratch"), os.O_RDWR | os.O_CREAT)
        os.unlink(cluster.get_path(1, "scratch"))
        os.write(descriptor, b"data")
        os.fsync(descriptor)
        # The stop makes the replay and the trigger precede the restart also on a busy machine.
        os.kill(process_id, signal.SIGSTOP)
        try:
            wait_for_log_line(cluster, 0, b"is recovered")
            time.sleep(1)
            if "--control" not in sys.argv:
                restart_adopter(cluster, adopter_process_id, method)
            time.sleep(2)
        finally:
            os.kill(process_id, signal.SIGKILL)
        wait_for_log_line(cluster, 1, b"has rejoined")
        try:
            with open(descriptor, "rb", buffering=0):
                result = os.pread(descriptor, 10, 0).decode()
        except OSError as error:
            result = errno.errorcode[error.errno]
    print(f"pread of the open, unlinked file: expected data, actual {result}")
    return int(result != "data")


if __name__ == "__main__":
    exit_with_verdict(main)
